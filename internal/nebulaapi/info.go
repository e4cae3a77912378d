package nebulaapi

import (
	"cmp"
	"errors"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
)

var (
	infoPath = regexp.MustCompile(`^/v1/identity(?:/([^/]+))??(/pem)?$`)

	errMethod = errors.New("only GET is served")
	errPath   = errors.New("the paths are /v1/identity[/ADDR[:PORT]][/pem]")
	errQuery  = errors.New("the only query is pretty, which may be true or false")
)

// serveInfo answers a request on the info socket.
func (s *Server) serveInfo(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Allow", http.MethodGet)
	out, pretty, err := s.info(r)
	if err != nil {
		w.WriteHeader(statusOf(err))
		out, _ = reportJSON(map[string]string{"error": err.Error()}) // which always encodes
	}
	_, _ = io.WriteString(w, jsonLine(out.json, pretty)) // a client that has left needs no telling
}

func (s *Server) info(r *http.Request) (out output, pretty bool, err error) {
	if r.Method != http.MethodGet {
		return out, false, errMethod
	}
	path := infoPath.FindStringSubmatch(r.URL.Path)
	if path == nil {
		return out, false, errPath
	}
	if pretty, err = wantsPretty(r.URL.RawQuery); err != nil {
		return out, false, errQuery
	}
	held, show := s.host.Identity().Newest(), asIdentity
	if address := path[1]; address != "" {
		if held, err = holder(r.Context(), s.host, address); err != nil {
			return out, pretty, err
		}
	}
	if path[2] != "" {
		show = asPEM
	}
	out, err = show(held)
	return out, pretty, err
}

func wantsPretty(rawQuery string) (bool, error) {
	query, err := url.ParseQuery(rawQuery)
	if err != nil || len(query) == 0 {
		return false, err
	}
	if len(query) > 1 || len(query["pretty"]) != 1 {
		return false, errQuery
	}
	return strconv.ParseBool(cmp.Or(query.Get("pretty"), "true"))
}

func statusOf(err error) int {
	switch {
	case errors.Is(err, errMethod):
		return http.StatusMethodNotAllowed
	case errors.Is(err, errQuery), errors.Is(err, errNotAddr):
		return http.StatusBadRequest
	case errors.Is(err, errPath), errors.Is(err, errNoTunnel):
		return http.StatusNotFound
	case errors.Is(err, errTwoHolders):
		return http.StatusConflict
	}
	return http.StatusServiceUnavailable
}
