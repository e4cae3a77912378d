package fleetcmd

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"laneway/internal/cli/certcmd"
	"laneway/internal/fleet/admin"
	"laneway/internal/fleet/protocol"
	"laneway/internal/fleet/store"
	"laneway/internal/logging"
	"laneway/internal/pki"
)

const (
	// A host outlasts a stopped authority by half its certificate's lifetime.
	defaultLifetime   = 90 * 24 * time.Hour
	ephemeralLifetime = 12 * time.Hour
	// leastLifetime leaves a renewed certificate the time to replace the old one in every tunnel.
	leastLifetime = 30 * time.Second
)

type tokenOptions struct {
	grant                         store.Token
	groups, unsafeNetworks, until string
	public                        bool
	expires                       time.Duration
}

func tokenCommand() *cobra.Command {
	var o tokenOptions
	cmd := &cobra.Command{
		Use:   "token",
		Short: "Make a token for hosts to join with",
		Long: `Print a token for 'laneway join'. Whoever has it can join, so keep it as you would a password.
It cannot be shown again.

An ephemeral host has a certificate of hours. Once it is gone and that has expired, its name and address come free.`,
		Example: `  laneway fleet token --groups files --name files-1
  laneway fleet token --groups render,spot --uses 500 --ephemeral
  laneway fleet token --replace render-17
  laneway fleet token --groups vendor --until 2027-03-31`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := o.complete(cmd); err != nil {
				return err
			}
			return onFleet(o.run)(cmd, args)
		},
	}
	f := cmd.Flags()
	f.StringVar(&o.groups, "groups", "", "comma-separated groups of the hosts that join")
	f.StringVar(&o.unsafeNetworks, "unsafe-networks", "", "comma-separated networks that they may route for")
	f.StringVar(&o.grant.Name, "name", "", "the name that a host must take, or a pattern such as 'render-*'")
	f.IntVar(&o.grant.Uses, "uses", 1, "how many hosts may join")
	f.DurationVar(&o.expires, "expires", 24*time.Hour, "how long the token is good for")
	f.BoolVar(&o.grant.Ephemeral, "ephemeral", false, "forget each host once it is gone")
	f.DurationVar(&o.grant.Lifetime, "lifetime", 0, "how long each certificate is valid (default 2160h, which is 90 days, or 12h if ephemeral)")
	f.StringVar(&o.until, "until", "", "shut its hosts out after this `DATE`, such as 2027-03-31 in this machine's time zone, or at 2027-03-31T18:00:00Z")
	f.StringVar(&o.grant.Replaces, "replace", "", "give a new key the name, address and groups of the host with this `NAME`, and revoke that as it joins")
	for _, other := range []string{"groups", "unsafe-networks", "name", "uses", "ephemeral"} {
		cmd.MarkFlagsMutuallyExclusive("replace", other)
	}
	f.BoolVar(&o.public, "public", false, "print one with no secret, for hosts that join by an ID token; the identities in the shared rules say what they get")
	for _, other := range []string{"groups", "unsafe-networks", "name", "uses", "expires", "ephemeral", "lifetime", "until", "replace"} {
		cmd.MarkFlagsMutuallyExclusive("public", other)
	}
	cmd.AddCommand(
		&cobra.Command{Use: "list", Short: "List the tokens that can still be used", Args: cobra.NoArgs, RunE: onFleet(listTokens)},
		&cobra.Command{
			Use: "withdraw ID", Short: "End a token, and leave the hosts that have joined with it",
			Args: arguments(1, 1, "a token, or its ID"), RunE: onFleet(withdrawToken),
		},
	)
	return cmd
}

func (o *tokenOptions) complete(cmd *cobra.Command) (err error) {
	g := &o.grant
	if !cmd.Flags().Changed("lifetime") {
		if g.Lifetime = defaultLifetime; g.Ephemeral {
			g.Lifetime = ephemeralLifetime
		}
	}
	_, badPattern := path.Match(g.Name, "")
	badName := pki.CheckName(g.Name)
	switch {
	case g.Uses < 1:
		return errors.New("--uses must be at least 1")
	case cmd.Flags().Changed("replace") && g.Replaces == "":
		return errors.New("--replace takes a host's name or overlay address")
	case o.expires <= 0:
		return errors.New("--expires must be positive")
	case g.Lifetime < leastLifetime:
		return fmt.Errorf("--lifetime must be at least %v", leastLifetime)
	case badPattern != nil:
		return fmt.Errorf("--name: %q: %w", g.Name, badPattern)
	case badName != nil && g.Name != "" && !strings.ContainsAny(g.Name, "*?["):
		return fmt.Errorf("--name: %w", badName)
	}
	g.Groups, g.Expires = certcmd.SplitList(o.groups), time.Now().Add(o.expires).UTC()
	if cmd.Flags().Changed("until") { // so an empty variable makes no lasting member
		if g.Until, err = parseUntil(o.until, time.Now()); err != nil {
			return err
		}
		if g.Until.Before(g.Expires) {
			g.Expires = g.Until
		}
	}
	g.UnsafeNetworks, err = certcmd.ParseNetworks("--unsafe-networks", o.unsafeNetworks)
	return err
}

// parseUntil takes a date for the end of that day.
func parseUntil(text string, now time.Time) (time.Time, error) {
	text = strings.TrimSpace(text)
	until, err := time.Parse(time.RFC3339, text)
	if day, notDate := time.ParseInLocation(time.DateOnly, text, now.Location()); notDate == nil {
		until, err = day.AddDate(0, 0, 1), nil
	}
	switch {
	case err != nil:
		return until, fmt.Errorf("--until: %.40q is not like 2027-03-31 or 2027-03-31T18:00:00Z", text)
	case !until.After(now):
		return until, fmt.Errorf("--until: %s is in the past", text)
	}
	return until.UTC(), nil
}

func (o *tokenOptions) run(f *fleet, _ []string) error {
	if o.public {
		token, err := f.PublicToken(f.ctx)
		if err != nil {
			return err
		}
		f.outcome.Public = token.Encode()
		return f.print(token.Encode() + "\n")
	}
	if err := f.importDirectory(); err != nil { // root may read a file that the authority cannot
		f.warn("%v", err)
	}
	token, err := f.NewToken(f.ctx, &o.grant)
	if err != nil {
		return err
	}
	f.outcome.Token = describeToken(&o.grant)
	f.outcome.Token.Secret = token.Encode()
	return f.print(token.Encode() + "\n")
}

func listTokens(f *fleet, _ []string) error {
	tokens, err := store.Read(f.ctx, f.Store, (*store.Tx).Tokens)
	if err != nil {
		return err
	}
	if err := f.Store.View(f.ctx, admin.CheckCaughtUp); err != nil {
		f.warn("this list may be out of date, as %v", err)
	}
	rows := [][]string{{"ID", "USED", "EXPIRES", "NAME", "GROUPS", "CERTIFICATES"}}
	f.outcome.Tokens = &[]tokenJSON{}
	for _, t := range tokens {
		certificates := t.Lifetime.String()
		if t.Ephemeral {
			certificates += ", ephemeral"
		}
		if len(t.UnsafeNetworks) > 0 {
			certificates += fmt.Sprint(", routing for ", t.UnsafeNetworks)
		}
		if !t.Until.IsZero() {
			certificates += ", until " + t.Until.Format(time.RFC3339)
		}
		if t.Replaces != "" {
			certificates += ", in place of that host's"
		}
		if t.Usable(time.Now()) {
			*f.outcome.Tokens = append(*f.outcome.Tokens, *describeToken(t))
			rows = append(rows, []string{
				t.ID(), fmt.Sprintf("%d of %d", t.Used, t.Uses), t.Expires.Format(time.RFC3339), t.Name, strings.Join(t.Groups, ","), certificates,
			})
		}
	}
	return f.table(rows)
}

// table prints rows in columns, with a dash for each empty cell.
func (f *fleet) table(rows [][]string) error {
	var text strings.Builder
	w := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		for i, cell := range row {
			row[i] = cmp.Or(logging.Escape(cell), "-")
		}
		fmt.Fprintln(w, strings.Join(row, "\t"))
	}
	w.Flush()
	return f.print(text.String())
}

func withdrawToken(f *fleet, args []string) error {
	id := strings.ToLower(strings.TrimSpace(args[0]))
	if protocol.IsToken(id) {
		whole, err := protocol.ParseToken(id)
		if err != nil {
			return err
		}
		id = (&store.Token{Hash: protocol.TokenHash(whole.Secret[:])}).ID()
	}
	token, head, err := f.Withdraw(f.ctx, id)
	if err != nil {
		return err
	}
	f.outcome.Token = describeToken(token)
	if err := f.AwaitSigning(f.ctx); err != nil { // until then, an authority on another copy of the database may honour it
		return notYetSafe(err)
	}
	if err := f.Confirm(f.ctx, head); err != nil {
		return notYetSafe(err)
	}
	f.say("Token %s is withdrawn, after %d of its %d uses.", token.ID(), token.Used, token.Uses)
	return nil
}
