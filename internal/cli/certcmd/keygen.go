package certcmd

import (
	"crypto/rand"

	"github.com/slackhq/nebula/cert"
	"github.com/spf13/cobra"

	"laneway/internal/pki"
)

func keygenCommand() *cobra.Command {
	var curveName, outKey, outPub string
	cmd := &cobra.Command{
		Use:     "keygen --out-key PATH --out-pub PATH",
		Short:   "Make a host's key pair, for signing elsewhere",
		Example: "  laneway cert keygen --out-key host.key --out-pub host.pub",
		Args:    onlyFlags("out-key", "out-pub"),
		RunE: func(cmd *cobra.Command, _ []string) error {
			curve, err := parseCurve(curveName)
			if err != nil {
				return err
			}
			key, err := pki.NewHostKey(curve, rand.Reader)
			if err != nil {
				return err
			}
			var out outputs
			out.add(outKey, cert.MarshalPrivateKeyToPEM(curve, key.Private))
			out.add(outPub, cert.MarshalPublicKeyToPEM(curve, key.Public))
			return out.write(cmd)
		},
	}
	cmd.Flags().StringVar(&curveName, "curve", "25519", "25519 or P256, the same as the authority's")
	cmd.Flags().StringVar(&outKey, "out-key", "", "where to write the private key (required)")
	cmd.Flags().StringVar(&outPub, "out-pub", "", "where to write the public key (required)")
	return cmd
}
