package cli

import (
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"laneway/internal/api"
)

func newNC() *cobra.Command {
	var r remote
	cmd := r.attach(&cobra.Command{
		Use:   "nc HOST PORT",
		Short: "Connect standard input and output to a TCP port in the overlay",
		Long: `Have a daemon with userspace.enabled connect to a host of the overlay, and carry
standard input and output. It ends once both directions have, and fails if
the connection is reset or the daemon stops.

HOST is an overlay address, or a name that this host or a Laneway lighthouse knows.`,
		Example: `  ssh -o 'ProxyCommand laneway nc %h %p' files-a
  rsync -e "ssh -o 'ProxyCommand laneway nc %h %p'" frames/ files-a:frames/`,
		Args: func(_ *cobra.Command, args []string) error {
			if len(args) != 2 {
				return errors.New("nc takes two arguments: " + aPeer + ", and a port")
			}
			return nil
		},
		ValidArgsFunction: r.completePeer,
	}, func(cmd *cobra.Command, c *api.Client, args []string) error {
		to := net.JoinHostPort(strings.Trim(args[0], "[]"), args[1])
		stream, err := c.Connect(cmd.Context(), to)
		if err != nil {
			return err
		}
		defer stream.Close()
		if err = carry(stream, cmd.InOrStdin(), cmd.OutOrStdout()); errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.EPIPE) || errors.Is(err, syscall.ECONNRESET) {
			return fmt.Errorf("the connection to %s was reset", to)
		}
		return err
	})
	cmd.Flags().Lookup("json").Hidden = true
	return cmd
}

// carry returns when both directions have ended, or one has failed.
func carry(stream *api.Stream, in io.Reader, out io.Writer) error {
	ended := make(chan error, 2)
	go func() {
		_, err := io.Copy(stream, in)
		if err == nil {
			err = stream.CloseWrite()
		}
		ended <- err
	}()
	go func() {
		_, err := io.Copy(out, stream)
		if file, ok := out.(io.Closer); ok && err == nil {
			err = file.Close()
		}
		ended <- err
	}()
	if err := <-ended; err != nil {
		return err
	}
	return <-ended
}
