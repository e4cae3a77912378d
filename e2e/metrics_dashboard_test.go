package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

// series is one result of a query.
type series struct {
	Metric map[string]string
	Value  [2]json.Number
}

// startPrometheus runs a real one on h that scrapes the targets, and returns the way to query it.
func startPrometheus(t *testing.T, l *lab.Lab, h *lab.Host, targets []string) func(query string) ([]series, error) {
	path := filepath.Join(l.Dir, "prometheus.yml")
	check(t, os.WriteFile(path, fmt.Appendf(nil,
		"scrape_configs: [{job_name: laneway, scrape_interval: 1s, static_configs: [{targets: ['%s']}]}]", strings.Join(targets, "', '")), 0o600))
	listen := netip.AddrPortFrom(h.Underlay(), 9090)
	_, err := h.Spawn(exec.Command("prometheus", "--config.file", path, "--storage.tsdb.path", filepath.Join(l.Dir, "tsdb"),
		"--web.listen-address", listen.String()), lab.Limits{})
	check(t, err)
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return h.Dial(ctx, listen)
	}}}
	return func(query string) ([]series, error) {
		resp, err := client.PostForm("http://prometheus/api/v1/query", url.Values{"query": {query}})
		if err != nil {
			return nil, err
		}
		defer resp.Body.Close()
		var reply struct {
			Error string
			Data  struct{ Result []series }
		}
		if err := json.NewDecoder(resp.Body).Decode(&reply); err != nil || len(reply.Data.Result) == 0 {
			return nil, fmt.Errorf("%s gave nothing: %s %w", query, reply.Error, err)
		}
		return reply.Data.Result, nil
	}
}

func TestDashboardAgainstARealPrometheus(t *testing.T) {
	t.Parallel()
	l := lab.ForTest(t, lab.Options{Hosts: 4, Path: lab.Path{Delay: 5 * time.Millisecond, Loss: 0.01}})
	var nodes []node
	var targets []string
	for i, group := range []string{"files", "render", "render"} {
		o := software(t, ours)
		targets = append(targets, l.Hosts[i].Underlay().String()+":9100")
		o.Cert.Groups = []string{group, "bad\xff\n\"name"}
		o.Settings = lab.Settings{"stats.type": "prometheus", "stats.listen": targets[i], "stats.path": "/metrics", "stats.peers": "host1"}
		switch i {
		case 0: // a push that has reached only a minority
			o.Settings["pki.blocklist"] = []string{strings.Repeat("ab", 32)}
		case 2:
			o.Cert.NotAfter = time.Now().Add(5 * time.Minute)
			o.Settings["firewall.inbound"] = nil
		}
		o.Cert.Versions = onlyV2.Versions
		nodes = append(nodes, startNode(t, l.Hosts[i], o))
	}
	query := startPrometheus(t, l, l.Hosts[3], targets)
	const rate = 2000 * 1200 * 8
	steady := startLoad(t, nodes[0].v4(), nodes[1].v4(), traffic.BulkOptions{}, traffic.UDPOptions{Flows: 2, Rate: 2000, Sizes: []int{1200}})
	refused := startLoad(t, nodes[1].v4(), nodes[2].v4(), traffic.BulkOptions{}, traffic.UDPOptions{Flows: 1, Rate: 20})
	defer func() { refused.stop(); refused.done.Wait(); steady.finish() }()

	var dashboard struct {
		Templating struct {
			List []struct{ Type, Query string }
		}
		Panels []struct {
			Title   string
			Targets []struct{ Expr, LegendFormat string }
		}
	}
	text, err := os.ReadFile("../packaging/dashboard.json")
	check(t, err)
	check(t, json.Unmarshal(text, &dashboard))
	fill := strings.NewReplacer("$job", "laneway", "$instance", ".*", "$group", ".*", "$__rate_interval", "4s")

	// What some panels must show, as a label's value and a range. Every other must show something.
	want := map[string]struct {
		labels    string
		low, high float64
	}{
		"Hosts up":                 {"", 3, 3},
		"Problems":                 {"check:certificate", 1, 1},
		"Hosts that missed a push": {"host:host2", 1, 1},
		"Rate by group":            {"direction:tx group:render", 0.8 * rate, 1.3 * rate},
		"Loss by group":            {"group:render", 0.003, 0.03},
		"Round trip by group":      {"group:render", 0.01, 0.1},
		"Drops":                    {"reason:in_no_rule", 10, 30},
		"Rate by peer":             {"direction:tx .*peer:host1", 0.8 * rate, 1.3 * rate},
	}
	shows := func(title, expr, legend string) error {
		results, err := query(fill.Replace(expr))
		if err != nil {
			return fmt.Errorf("%s: %w", title, err)
		}
		w, exact := want[title]
		for _, r := range results {
			for _, label := range regexp.MustCompile(`\{\{(\w+)\}\}`).FindAllStringSubmatch(legend, -1) {
				if r.Metric[label[1]] == "" {
					return fmt.Errorf("%s: the legend names %s, which %v lacks", title, label[1], r.Metric)
				}
			}
			value, _ := strconv.ParseFloat(string(r.Value[1]), 64)
			if !exact || regexp.MustCompile(w.labels).MatchString(fmt.Sprint(r.Metric)) && w.low <= value && value <= w.high {
				return nil
			}
		}
		return fmt.Errorf("%s shows %v, want %+v", title, results, w)
	}
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			eventually(t, 2*patience, func() error { return shows(panel.Title, target.Expr, target.LegendFormat) })
		}
		delete(want, panel.Title)
	}
	for _, v := range dashboard.Templating.List {
		if v.Type == "query" {
			m := regexp.MustCompile(`^label_values\((.*), (\w+)\)$`).FindStringSubmatch(v.Query)
			check(t, shows(v.Query, m[1], "{{"+m[2]+"}}"))
		}
	}
	if len(want) > 0 {
		t.Errorf("the dashboard has no panel for %v", want)
	}
}
