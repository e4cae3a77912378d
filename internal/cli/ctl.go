package cli

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/slackhq/nebula/cert"
	"github.com/spf13/cobra"

	"laneway/internal/config"
	"laneway/internal/nebulaapi"
	"laneway/internal/pki"
)

func newCtl() *cobra.Command {
	return &cobra.Command{
		Use:   "ctl [-config PATH | -socket PATH] COMMAND",
		Short: "Run a command of Nebula 1.12's 'nebula ctl'",
		Long: `Run a command as 'nebula ctl' does, for the scripts that were written for it.
'laneway ctl help' lists the commands, and each takes -json and -pretty.

It uses the socket that -socket names, or the local_api.control.socket of -config,
or else ` + nebulaapi.DefaultSocket + `. The exit status is 1 for any failure.`,
		Example: "  laneway ctl identity -json 100.100.0.2",
		// The daemon says which flags each command has.
		DisableFlagParsing: true, DisableFlagsInUseLine: true,
		RunE: runCtl,
	}
}

func runCtl(cmd *cobra.Command, args []string) error {
	socket, args, noSocket := cutFlag(args, "socket")
	configPath, args, noConfig := cutFlag(args, "config")
	if err := cmp.Or(noSocket, noConfig); err != nil {
		return err
	}
	if len(args) == 0 {
		args = []string{"help"}
	} else if slices.Contains([]string{"-h", "-help", "--help"}, args[0]) {
		return cmd.Help()
	}
	if socket == "" {
		var err error
		if socket, err = ctlSocket(cmd.Context(), configPath); err != nil {
			return err
		}
	}
	out, refusal := nebulaapi.Run(cmd.Context(), socket, args[0], args[1:])
	if _, err := io.WriteString(cmd.OutOrStdout(), escapeLines(out)); err != nil {
		return err
	}
	if refusal != nil && out != "" {
		return errShown
	}
	return refusal
}

// cutFlag takes every use of a flag out of args, and returns its last value.
func cutFlag(args []string, name string) (value string, rest []string, err error) {
	for i := 0; i < len(args); i++ {
		switch flag, attached, hasValue := strings.Cut(args[i], "="); {
		case flag != "-"+name && flag != "--"+name:
			rest = append(rest, args[i])
		case hasValue:
			value = attached
		case i+1 == len(args):
			return "", nil, fmt.Errorf("-%s needs a path", name)
		default:
			i++
			value = args[i]
		}
	}
	return value, rest, nil
}

// ctlSocket returns the socket of the daemon that a configuration is for.
func ctlSocket(ctx context.Context, configPath string) (string, error) {
	beside, _ := configBesideProgram() // "" if there is none
	if configPath = cmp.Or(configPath, beside); configPath == "" {
		return nebulaapi.DefaultSocket, nil
	}
	file, mistake := config.Load(configPath)
	if mistake == nil {
		return socketOf(ctx, configPath, file.Config)
	}
	// The daemon must still hear of a reload, which applies new blocklist entries whatever else is wrong.
	if path, err := socketOf(ctx, configPath, config.Salvage(configPath)); err == nil {
		return path, nil
	}
	return "", mistake
}

func socketOf(ctx context.Context, configPath string, cfg *config.Config) (string, error) {
	control, path := cfg.LocalAPI.Control, nebulaapi.DefaultSocket
	if own := cfg.Control.Socket; own != "" {
		path = nebulaapi.DefaultFor(own)
	}
	if path = cmp.Or(control.Path, path); path == "" || !control.Enabled {
		return "", fmt.Errorf("%s gives ctl no socket: set local_api.control.enabled and local_api.control.socket", configPath)
	}
	own, err := pki.ReadCerts(cfg.PKI.Cert)
	switch {
	case err == nil:
		err = checkDaemon(ctx, path, own)
	case control.Path != "":
		err = nil
	}
	if err != nil {
		return "", fmt.Errorf("finding the daemon of %s: %w", configPath, err)
	}
	return path, nil
}

// checkDaemon refuses a socket that another overlay's daemon has taken first. A new key, name or CA may be waiting for its reload.
func checkDaemon(ctx context.Context, socket string, own []cert.Certificate) error {
	text, err := nebulaapi.Run(ctx, socket, "identity", []string{"-pem"})
	if err != nil {
		return err
	}
	certs, err := pki.ParseCerts([]byte(text))
	if err != nil {
		return err
	}
	running := certs[0]
	if !slices.ContainsFunc(own, func(c cert.Certificate) bool {
		return slices.Equal(c.Networks(), running.Networks()) &&
			(c.Issuer() == running.Issuer() || c.Name() == running.Name() || bytes.Equal(c.PublicKey(), running.PublicKey()))
	}) {
		return fmt.Errorf("%s belongs to %q at %v, which has another certificate: give each daemon its own local_api.control.socket, or pass -socket", socket, running.Name(), running.Networks())
	}
	return nil
}
