package nebulaapi

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/netip"
	"slices"
	"strings"

	"laneway/internal/logging"
)

// command is one of the control socket's. A client learns its exported fields from the daemon.
type command struct {
	Name  string   `json:"name"`
	Short string   `json:"short,omitempty"`
	Help  string   `json:"help,omitempty"`
	Flags []option `json:"flags,omitempty"`

	operand string // in brackets if it is optional
	run     func(context.Context, *call) (output, error)
}

type option struct {
	Name    string `json:"name"`
	Bool    bool   `json:"bool,omitempty"`
	Default string `json:"default,omitempty"`
	Usage   string `json:"usage,omitempty"`
}

// anAddr is the operand of a command that needs an overlay address.
const anAddr = "ADDR"

func commands() []command {
	toggle := func(name, usage string) option { return option{name, true, "false", usage} }
	define := func(name, operand, short string, run func(context.Context, *call) (output, error), flags ...option) command {
		flags = append(flags, toggle("json", "print JSON"), toggle("pretty", "print indented JSON"))
		return command{name, short, strings.TrimSpace("Usage: " + name + " [FLAGS] " + operand), flags, operand, run}
	}
	address := option{Name: "address", Usage: "the peer's underlay address, as IP:PORT"}
	byIndex := toggle("by-index", "include a peer's spare tunnels")
	return []command{
		define("change-remote", anAddr, "Move a tunnel to another underlay address", changeRemote, address),
		define("close-tunnel", anAddr, "Close a tunnel, with its lanes", closeTunnel, toggle("local-only", "do not tell the peer")),
		define("create-tunnel", anAddr, "Begin a handshake", createTunnel, address),
		define("device-info", "", "Show the device's name and networks", deviceInfo),
		define("help", "[COMMAND]", "List the commands, or one's flags", help),
		define("identity", "[ADDR[:PORT]]", "Say who this host is, or who holds an address", identify, toggle("pem", "print the certificate as PEM")),
		define("list-hostmap", "", "List the tunnels", listTunnels, byIndex),
		define("list-lighthouse-addrmap", "", "List the known underlay addresses of every host", listSources),
		define("list-pending-hostmap", "", "List the handshakes under way", listPending, toggle("by-index", "has no effect")),
		define("log-format", "[text|json]", "Show the log's format, or set it until the next reload", logFormat),
		define("log-level", "[LEVEL]", "Show the log's level, or set it until the next reload", logLevel),
		define("print-cert", "[ADDR]", "Show this host's certificate, or a peer's", printCert, toggle("raw", "print it as PEM")),
		define("print-relays", "", "List the relayed pairs that this host has a part in", printRelays),
		define("print-tunnel", anAddr, "Show one tunnel", printTunnel),
		define("query-lighthouse", anAddr, "Ask where a host is, and show what is known already", queryLighthouse),
		define("reload", "", "Read the configuration and certificates again", reload),
		define("version", "", "Show the daemon's version", version),
	}
}

func find(all []command, name string) (command, error) {
	i := slices.IndexFunc(all, func(c command) bool { return c.Name == name })
	if i < 0 {
		return command{}, fmt.Errorf("there is no command %q: 'help' lists them", name)
	}
	return all[i], nil
}

func (c command) flagSet() *flag.FlagSet {
	flags := flag.NewFlagSet(c.Name, flag.ContinueOnError)
	flags.SetOutput(io.Discard)
	for _, f := range c.Flags {
		if f.Bool {
			flags.Bool(f.Name, false, f.Usage)
		} else {
			flags.String(f.Name, "", f.Usage)
		}
	}
	return flags
}

// call is one use of a command, with its flags and operand checked.
type call struct {
	host  Host
	log   *logging.Logger
	flags *flag.FlagSet
	args  []string   // at most one
	addr  netip.Addr // if the operand is anAddr
}

func (c *call) value(flag string) string { return c.flags.Lookup(flag).Value.String() }
func (c *call) has(flag string) bool     { return c.value(flag) == "true" }

// answer carries out the request that r holds.
func (s *Server) answer(ctx context.Context, r io.Reader) response {
	req, err := readRequest(r)
	if err != nil {
		return response{Version: protocolVersion, Error: "bad request: " + err.Error()}
	}
	if req.Describe {
		req = request{Command: "help"}
	}
	res := response{Version: protocolVersion}
	out, err := s.run(ctx, req)
	if err != nil {
		res.Error = err.Error()
		out, _ = report(outcome{Reason: res.Error}, "") // which always encodes
	}
	if req.Format == formatText {
		res.Text = []byte(out.text)
	} else {
		res.Result = out.json
	}
	return res
}

func (s *Server) run(ctx context.Context, req request) (output, error) {
	cmd, err := find(commands(), req.Command)
	if err != nil {
		return output{}, err
	}
	c := &call{host: s.host, log: s.log, flags: cmd.flagSet(), args: req.Args}
	for name, value := range req.Params {
		if err := c.flags.Set(name, string(value)); err != nil {
			return output{}, fmt.Errorf("%s does not take %q as %q", cmd.Name, value, name)
		}
	}
	if len(c.args) > 1 || len(c.args) == 1 && cmd.operand == "" || len(c.args) == 0 && cmd.operand == anAddr {
		return output{}, errors.New("wrong number of arguments. " + cmd.Help)
	}
	if cmd.operand == anAddr {
		if c.addr, err = parseAddr(c.args[0]); err != nil {
			return output{}, err
		}
	}
	return cmd.run(ctx, c)
}

func help(_ context.Context, c *call) (output, error) {
	var text strings.Builder
	if len(c.args) == 0 {
		for _, cmd := range commands() {
			fmt.Fprintf(&text, "%-24s %s\n", cmd.Name, cmd.Short)
		}
		return report(commands(), text.String())
	}
	cmd, err := find(commands(), c.args[0])
	if err != nil {
		return output{}, err
	}
	fmt.Fprintf(&text, "%s\n\n%s\n", cmd.Short, cmd.Help)
	for _, f := range cmd.Flags {
		fmt.Fprintf(&text, "  -%-11s %s\n", f.Name, f.Usage)
	}
	return report(cmd, text.String())
}
