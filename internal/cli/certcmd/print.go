package certcmd

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/slackhq/nebula/cert"
	"github.com/spf13/cobra"

	"laneway/internal/logging"
)

func printCommand() *cobra.Command {
	var path, outQR, listPath string
	var asJSON, successors bool
	cmd := &cobra.Command{
		Use:   "print --path PATH",
		Short: "Show what a certificate says",
		Long: `Show what each certificate in a file says. The fingerprint is what pki.blocklist takes.

For a directory it shows all that is on record there: in .crt and .yml files, ` + issuedFile + ` and ` + replacedFile + `.`,
		Example: "  laneway cert print --path host.crt",
		Args:    onlyFlags("path"),
		RunE: func(cmd *cobra.Command, _ []string) error {
			// The sound blocks of a damaged file are shown before the failure, for a pipe that would not notice it.
			certs, damage := readFileOrDir(cmd, path)
			if len(certs) == 0 {
				return cmp.Or(damage, fmt.Errorf("%s: holds no certificate", path))
			}
			if cmd.Flags().Changed("blocklist") {
				list, err := readBlocklist(cmd, listPath)
				if err != nil {
					return err
				}
				listed := listedCerts{}
				if successors {
					listed.add(list.among(certs))
				}
				certs = slices.DeleteFunc(certs, func(c cert.Certificate) bool { return !list.names(c) && !listed.bars(c) })
			}
			describe := describeText
			if asJSON {
				describe = describeJSON
			}
			text, err := describe(certs)
			if err != nil {
				return err
			}
			var out outputs
			if outQR != stdio {
				out.add(stdio, text)
			}
			out.addCerts("", outQR, certs...)
			return cmp.Or(out.write(cmd), damage)
		},
	}
	cmd.Flags().StringVar(&path, "path", "", "the certificate file, or a directory (required)")
	cmd.Flags().StringVar(&listPath, "blocklist", "", "show only the certificates that this `FILE` blocks, read as renew reads it")
	cmd.Flags().BoolVar(&successors, "successors", false, "with --blocklist, also show those that have a blocked one's key and all that it grants")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print a JSON array, as nebula-cert does")
	cmd.Flags().StringVar(&outQR, "out-qr", "", "also write the certificates as a QR code, in PNG")
	return cmd
}

func readFileOrDir(cmd *cobra.Command, path string) ([]cert.Certificate, error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() && path != stdio {
		return onRecord(path)
	}
	return readUsableCerts(cmd, path)
}

func describeJSON(certs []cert.Certificate) ([]byte, error) {
	text, err := json.Marshal(certs)
	return []byte(logging.Escape(string(text)) + "\n"), err
}

func describeText(certs []cert.Certificate) ([]byte, error) {
	var text bytes.Buffer
	w := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	row := func(label, value string) {
		if value != "" {
			fmt.Fprintf(w, "%s\t%s\n", label, logging.Escape(value))
		}
	}
	for i, c := range certs {
		fingerprint, err := c.Fingerprint()
		if err != nil {
			return nil, err
		}
		kind := "host"
		if c.IsCA() {
			kind = "authority"
		}
		if i > 0 {
			fmt.Fprintln(w)
		}
		row("Name", c.Name())
		row("Kind", fmt.Sprintf("%s, version %d, %s", kind, c.Version(), c.Curve()))
		row("Networks", strings.Trim(fmt.Sprint(c.Networks()), "[]"))
		row("Unsafe networks", strings.Trim(fmt.Sprint(c.UnsafeNetworks()), "[]"))
		row("Groups", strings.Join(c.Groups(), ", "))
		row("Valid from", c.NotBefore().UTC().Format(time.RFC3339))
		row("Valid until", c.NotAfter().UTC().Format(time.RFC3339))
		row("Issuer", c.Issuer())
		row("Public key", fmt.Sprintf("%x", c.PublicKey()))
		row("Fingerprint", fingerprint)
	}
	err := w.Flush()
	return text.Bytes(), err
}
