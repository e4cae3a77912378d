package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"laneway/internal/api"
	"laneway/internal/config"
	"laneway/internal/logging"
)

// remote is what every command that talks to a daemon shares.
type remote struct {
	socket  string
	timeout time.Duration
	json    bool
}

// attach adds the shared flags to cmd, and makes it call run with a client.
func (r *remote) attach(cmd *cobra.Command, run func(cmd *cobra.Command, c *api.Client, args []string) error) *cobra.Command {
	cmd.Flags().StringVar(&r.socket, "socket", "", "the `PATH` of the daemon's control socket (default: found by itself)")
	cmd.Flags().BoolVar(&r.json, "json", false, "print JSON")
	durationFlag(cmd, &r.timeout, "timeout", api.DefaultTimeout, "how long to wait for the daemon")
	if cmd.ValidArgsFunction == nil && cmd.ValidArgs == nil {
		cmd.ValidArgsFunction = cobra.NoFileCompletions
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := r.client()
		if err != nil {
			return err
		}
		return run(cmd, c, args)
	}
	return cmd
}

func (r *remote) client() (*api.Client, error) {
	socket := r.socket
	if socket == "" {
		var err error
		if socket, err = api.Find(api.Dirs()); err != nil {
			return nil, err
		}
	}
	c := api.NewClient(socket)
	c.Timeout = r.timeout
	return c, nil
}

// completePeer offers the names of the daemon's peers. A shell would act on
// the special characters that a name may hold, so such a peer is offered by address.
func (r *remote) completePeer(cmd *cobra.Command, args []string, _ string) ([]cobra.Completion, cobra.ShellCompDirective) {
	c, err := r.client()
	if err != nil || len(args) > 0 {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	status, err := c.Status(cmd.Context())
	if err != nil {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	var names []cobra.Completion
	for _, p := range status.Peers {
		if p.Name != "" && strings.Trim(p.Name, plainCharacters) == "" {
			names = append(names, cobra.CompletionWithDesc(p.Name, p.Addrs[0].String()))
		} else {
			names = append(names, p.Addrs[0].String())
		}
	}
	return names, cobra.ShellCompDirectiveNoFileComp
}

const plainCharacters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789._-"

// show prints a reply as JSON, or else as draw lays it out.
func show[Reply any](r *remote, w io.Writer, reply Reply, draw func(*page, Reply)) error {
	if r.json {
		return printJSON(w, reply, "  ")
	}
	p := newPage(w)
	draw(p, reply)
	_, err := io.WriteString(w, p.String())
	return err
}

// printJSON escapes what encoding/json lets through but a terminal would act on,
// such as C1 controls. With no indent it prints one line.
func printJSON[Reply any](w io.Writer, reply Reply, indent string) error {
	var text strings.Builder
	encoder := json.NewEncoder(&text)
	encoder.SetIndent("", indent)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(reply); err != nil {
		return err
	}
	_, err := io.WriteString(w, escapeLines(text.String()))
	return err
}

// oneArgument is cobra.ExactArgs(1), with an error that says what is missing.
func oneArgument(what string) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) != 1 {
			return fmt.Errorf("%s takes one argument: %s", cmd.Name(), what)
		}
		return nil
	}
}

// positiveDuration is a flag value that refuses zero and less.
type positiveDuration time.Duration

func durationFlag(cmd *cobra.Command, d *time.Duration, name string, value time.Duration, usage string) {
	*d = value
	cmd.Flags().Var((*positiveDuration)(d), name, usage)
}

func (d *positiveDuration) String() string { return time.Duration(*d).String() }
func (d *positiveDuration) Type() string   { return "duration" }

func (d *positiveDuration) Set(text string) error {
	value, err := time.ParseDuration(text)
	if err != nil || value <= 0 {
		return fmt.Errorf("%s is not a duration above zero, such as 500ms or 2s", logging.Escape(text))
	}
	*d = positiveDuration(min(value, config.MaxDuration))
	return nil
}
