package certcmd

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"laneway/internal/pki"
)

func verifyCommand() *cobra.Command {
	var caPath, certPath string
	cmd := &cobra.Command{
		Use:     "verify --ca PATH --crt PATH",
		Short:   "Check that a certificate is valid now",
		Long:    "Check that each certificate in a file is valid now and signed by one of the authorities.\nIt prints nothing and exits 0 if so.",
		Example: "  laneway cert verify --ca ca.crt --crt host.crt",
		Args:    onlyFlags("ca", "crt"),
		RunE: func(cmd *cobra.Command, _ []string) error {
			cas, err := readUsableCerts(cmd, caPath)
			if err != nil {
				return err
			}
			certs, err := readUsableCerts(cmd, certPath)
			if err != nil {
				return err
			}
			now := time.Now()
			pool, err := pki.NewPool(cas, nil, now)
			if err != nil {
				return fmt.Errorf("%s: %w", caPath, err)
			}
			for _, c := range certs {
				if err := pki.CheckValidity(c, now); err != nil {
					return fmt.Errorf("%s: %w", certPath, err)
				}
				if _, err := pool.VerifyCertificate(now, c); err != nil {
					return fmt.Errorf("%s: %q: %w", certPath, c.Name(), err)
				}
			}
			return nil
		},
	}
	cmd.Flags().StringVar(&caPath, "ca", "", "the trusted authorities (required)")
	cmd.Flags().StringVar(&certPath, "crt", "", "the certificate file (required)")
	return cmd
}
