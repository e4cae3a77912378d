// Package fleetcmd has the commands that run a fleet, and those that join one. Outside Linux it has only "agent".
package fleetcmd

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"laneway/internal/logging"
)

// onFleet makes a RunE that opens the fleet first.
func onFleet(run func(f *fleet, args []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		f, err := open(cmd)
		if err != nil {
			return err
		}
		defer f.Store.Close()
		err = run(f, args)
		return errors.Join(err, f.finish(err))
	}
}

// arguments accepts from least to most arguments, and says what they are otherwise.
func arguments(least, most int, what string) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) < least || len(args) > most {
			return fmt.Errorf("%s takes %s", cmd.Name(), what)
		}
		return nil
	}
}

// say prints a line, which may hold text that a host has chosen.
func say(w io.Writer, format string, args ...any) {
	fmt.Fprintln(w, logging.Escape(fmt.Sprintf(format, args...)))
}

// readText returns a file, or standard input for "-", as UTF-8.
func readText(cmd *cobra.Command, path string, limit int) ([]byte, error) {
	in := cmd.InOrStdin()
	if path != "-" {
		f, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer f.Close()
		in = f
	}
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(in, unicode.BOMOverride(transform.Nop)), int64(limit)+1))
	if len(text) > limit {
		return nil, fmt.Errorf("%s: larger than %d KiB", path, limit>>10)
	}
	return text, err
}
