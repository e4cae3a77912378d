package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"
)

// newMan writes one page for all commands, where cobra/doc would write a page for each.
func newMan(version string) *cobra.Command {
	return &cobra.Command{
		Use:    "man",
		Short:  "Print the manual page as roff",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			root := cmd.Root()
			var b strings.Builder
			fmt.Fprintf(&b, ".TH LANEWAY 8 \"\" \"Laneway %s\" \"System Administration\"\n", roff(version))
			fmt.Fprintf(&b, ".SH NAME\nlaneway \\- %s\n", roff(root.Short))
			fmt.Fprintf(&b, ".SH SYNOPSIS\n.B %s\n.br\n.B laneway COMMAND [flags]\n.SH DESCRIPTION\n", roff(root.Use))
			describe(&b, root)
			b.WriteString(".SH COMMANDS\n")
			describeChildren(&b, root)
			_, err := io.WriteString(cmd.OutOrStdout(), b.String())
			return err
		},
	}
}

func describeChildren(b *strings.Builder, parent *cobra.Command) {
	for _, cmd := range parent.Commands() {
		if !cmd.IsAvailableCommand() {
			continue
		}
		fmt.Fprintf(b, ".SS %s\n", roff(cmd.UseLine()))
		describe(b, cmd)
		if cmd.Name() != "completion" { // its children repeat one text for four shells
			describeChildren(b, cmd)
		}
	}
}

func describe(b *strings.Builder, cmd *cobra.Command) {
	about := cmd.Long
	if about == "" {
		about = cmd.Short
	}
	b.WriteString(strings.ReplaceAll(roff(strings.TrimSpace(about)), "\n\n", "\n.PP\n") + "\n")
	for _, block := range []string{cmd.LocalFlags().FlagUsagesWrapped(manColumns), cmd.Example} {
		if block != "" {
			fmt.Fprintf(b, ".PP\n.nf\n%s\n.fi\n", roff(strings.TrimRight(block, "\n")))
		}
	}
}

// manColumns fits a section's indent on an 80-column terminal.
const manColumns = 72

func roff(text string) string {
	return strings.NewReplacer(`\`, `\e`, "-", `\-`, "'", `\(aq`, "\n.", "\n\\&.").Replace(text)
}
