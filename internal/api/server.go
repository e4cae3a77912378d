package api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"runtime"
	"runtime/pprof"
	"strings"
	"time"
)

// Backend is the daemon, as the API sees it. Methods are called concurrently.
type Backend interface {
	Status(context.Context, Query) (*Status, error)
	Ping(ctx context.Context, peer string) (*Ping, error)
	ClosePeer(ctx context.Context, peer string) (*Closed, error)
	Reload(context.Context) (*Reload, error)
	Doctor(context.Context) ([]Finding, error)
}

// MaxProfile bounds the duration of a CPU profile.
const MaxProfile = 10 * time.Minute

// ProfileKinds lists what Client.Profile takes.
func ProfileKinds() []string { return []string{"cpu", "heap", "allocs", "goroutine"} }

// Handler serves the API from a Backend.
func Handler(b Backend) http.Handler {
	mux := http.NewServeMux()
	status := func(r *http.Request) (*Status, error) {
		sample, err := time.ParseDuration(cmp.Or(r.FormValue("sample"), "0"))
		if err != nil || sample < 0 || sample > MaxSample {
			return nil, fmt.Errorf("a sample takes a duration up to %v, not %q", MaxSample, r.FormValue("sample"))
		}
		return b.Status(r.Context(), Query{
			Sample:  sample,
			Peer:    r.FormValue("peer"),
			NoPeers: r.FormValue("no_peers") == "true",
			Collect: r.FormValue("collect") == "true",
		})
	}
	mux.HandleFunc("GET /v1/status", func(w http.ResponseWriter, r *http.Request) {
		if r.FormValue("lines") == "true" {
			answerInLines(w, r, status)
		} else {
			answer(status)(w, r)
		}
	})
	mux.Handle("POST /v1/ping", answer(func(r *http.Request) (*Ping, error) {
		return b.Ping(r.Context(), r.FormValue("peer"))
	}))
	mux.Handle("POST /v1/close", answer(func(r *http.Request) (*Closed, error) {
		return b.ClosePeer(r.Context(), r.FormValue("peer"))
	}))
	mux.Handle("POST /v1/reload", acknowledged(answer(func(r *http.Request) (*Reload, error) { return b.Reload(r.Context()) })))
	mux.Handle("GET /v1/doctor", answer(func(r *http.Request) ([]Finding, error) { return b.Doctor(r.Context()) }))
	mux.HandleFunc("POST /v1/profile", func(w http.ResponseWriter, r *http.Request) {
		data, err := profile(r.Context(), r.FormValue("kind"), r.FormValue("duration"))
		if err != nil {
			refuse(w, err)
			return
		}
		_, _ = w.Write(data) // a client that has left needs no telling
	})
	return mux
}

// acknowledged tells a client that asks that its request has been read, so that it does not take slow work for a frozen daemon.
func acknowledged(h http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.FormValue("acknowledge") == "true" {
			w.WriteHeader(http.StatusProcessing)
		}
		h.ServeHTTP(w, r)
	}
}

func answer[Reply any](f func(*http.Request) (Reply, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		reply, err := f(r)
		if err != nil {
			fail(w, r, err)
			return
		}
		data, err := json.Marshal(reply)
		if err != nil {
			refuse(w, err)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_, _ = w.Write(data)
	}
}

func answerInLines(w http.ResponseWriter, r *http.Request, status func(*http.Request) (*Status, error)) {
	s, err := status(r)
	if err != nil {
		fail(w, r, err)
		return
	}
	w.Header().Set("Content-Type", "application/jsonl")
	if writeLines(w, s) != nil {
		panic(http.ErrAbortHandler) // which breaks the connection, so that part of the peers cannot pass for all
	}
}

func fail(w http.ResponseWriter, r *http.Request, err error) {
	if !resumed(w, r, err) {
		refuse(w, err)
	}
}

func refuse(w http.ResponseWriter, err error) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(http.StatusUnprocessableEntity)
	_ = json.NewEncoder(w).Encode(Error{Message: err.Error()})
}

// profile hands the bytes to the client, so that the daemon never writes a file on request.
func profile(ctx context.Context, kind, duration string) ([]byte, error) {
	var out bytes.Buffer
	switch kind {
	case "cpu":
		d, err := time.ParseDuration(duration)
		if err != nil || d <= 0 || d > MaxProfile {
			return nil, fmt.Errorf("a CPU profile takes a duration above 0 and up to %v, not %q", MaxProfile, duration)
		}
		if err := pprof.StartCPUProfile(&out); err != nil {
			return nil, err
		}
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
		pprof.StopCPUProfile()
		return out.Bytes(), ctx.Err()
	case "heap", "allocs", "goroutine":
		runtime.GC() // heap figures date from the last collection
		err := pprof.Lookup(kind).WriteTo(&out, 0)
		return out.Bytes(), err
	}
	return nil, fmt.Errorf("no profile is called %q: choose from %s", kind, strings.Join(ProfileKinds(), ", "))
}
