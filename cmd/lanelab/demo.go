package main

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/demo"
)

func newDemoCommand() *cobra.Command {
	var o demo.Options
	var seconds, gbit float64
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Watch transfers with lanes off, with lanes on, striped, and as a path dies",
		Long: `Run checked TCP transfers between two hosts over eight paths: eight with lanes off and on,
one that is striped, and eight as a path dies. Each row of the view is one lane of the sender, with
the path that the router hashed it onto. A full bar is a full path.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if !(seconds >= 1 && seconds <= 3600) {
				return errors.New("--seconds must be from 1 to 3600")
			}
			if gbit != 0 && !(gbit >= 0.01 && gbit <= 1000) {
				return errors.New("--gbit must be from 0.01 to 1000")
			}
			o.Duration, o.Rate = time.Duration(seconds*float64(time.Second)), lab.Rate(gbit)*lab.Gbit
			o.Out, o.Live = cmd.OutOrStdout(), term.IsTerminal(int(os.Stdout.Fd())) && os.Getenv("TERM") != "dumb"
			if o.Binary == "" {
				fmt.Fprintln(cmd.ErrOrStderr(), "Building laneway...")
				if o.Binary, err = binaries.Laneway(); err != nil {
					return fmt.Errorf("%w\nTo use a laneway that is already built, give --binary", err)
				}
			}
			return demo.Run(cmd.Context(), o)
		},
	}
	cmd.Flags().StringVar(&o.Binary, "binary", "", "`path` of laneway (default built from this tree)")
	cmd.Flags().Uint64Var(&o.Seed, "seed", 0, "seed of the router's hash (default fresh)")
	cmd.Flags().Float64Var(&gbit, "gbit", 0, "rate of each path in Gbit/s (default 0.1 a core, up to 2.5)")
	cmd.Flags().Float64Var(&seconds, "seconds", 6, "length of each of the four acts")
	return cmd
}
