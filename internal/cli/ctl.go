package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"laneway/internal/config"
	"laneway/internal/nebulaapi"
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
		if socket, err = ctlSocket(configPath); err != nil {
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
func ctlSocket(configPath string) (string, error) {
	beside, _ := configBesideProgram() // "" if there is none
	if configPath = cmp.Or(configPath, beside); configPath == "" {
		return nebulaapi.DefaultSocket, nil
	}
	file, err := config.Load(configPath)
	if err != nil {
		return "", err
	}
	control, path := file.Config.LocalAPI.Control, nebulaapi.DefaultSocket
	if own := file.Config.Control.Socket; own != "" {
		path = nebulaapi.DefaultFor(own)
	}
	if path = cmp.Or(control.Path, path); path == "" || !control.Enabled {
		return "", fmt.Errorf("%s gives ctl no socket: set local_api.control.enabled and local_api.control.socket", configPath)
	}
	return path, nil
}
