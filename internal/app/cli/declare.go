package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"meterline/client"
	"meterline/internal/base/safetext"
	"meterline/internal/dataio/params"
	"meterline/internal/points/declared"
)

const lostDeclarations = "an accepted loss may have taken declarations, so every total and increase is marked as estimated; " +
	"declare those that are missing, and then run `meterline declare confirm`"

func declareCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "declare",
		Short: "Show or state what ids, channels and exchanged meters are",
		Long: `Show what has been declared about ids and channels. A figure that follows from a declaration is
measured, where it would otherwise be a guess and be marked as estimated.`,
		Args: arguments(0, 0),
	}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.AddCommand(declareIDsCommand(), declareChannelCommand(), declareExchangeCommand(), listExchangesCommand(), ignoreTagsCommand(), confirmDeclarationsCommand())
	return connected(cmd, client.DefaultTimeout, func(c *client.Client, _ []string) error {
		all, err := c.Declarations(cmd.Context())
		if err != nil {
			return err
		}
		return show(cmd.OutOrStdout(), params.DeclarationsText(all), *asJSON, printDeclarations)
	})
}

func declareIDsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "ids (unique | per-feeder | undeclared)",
		Short: "Say whether an id on several feeders is one meter",
		Long: `Say whether an id on several feeders is one meter.

  unique      It is. The last write of a reading sets its value under every feeder.
              If two meters do share an id, each then overwrites the other for good.
  per-feeder  It is another meter on each feeder.
  undeclared  Nobody has said. Figures that depend on it are marked as estimated.`,
		Args:      arguments(1, 1),
		ValidArgs: []string{client.IDsUnique.String(), client.IDsPerFeeder.String(), client.IDsUndeclared.String()},
	}
	return connected(cmd, client.DefaultTimeout, func(c *client.Client, args []string) error {
		var ids client.IDs
		if err := ids.UnmarshalText([]byte(args[0])); err != nil {
			return usageError{err}
		}
		return sayIfDone(cmd, c.DeclareIDs(cmd.Context(), ids), "ids are %s", ids)
	})
}

func ignoreTagsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "ignored-tags (TAG... | --none)",
		Short: "Replace the list of tags that line protocol leaves out of channels",
		Long: `Replace the list of tags that only describe a meter, and that line protocol is to leave out of channels.
Their values are not stored. Nodes follow within five seconds. A tag that a stored channel has is refused.`,
		Example: "  meterline declare ignored-tags model firmware",
	}
	none := cmd.Flags().Bool("none", false, "ignore no tag")
	return connected(cmd, client.DefaultTimeout, func(c *client.Client, tags []string) error {
		if *none == (len(tags) > 0) {
			return usagef("give tags or --none, and not both")
		}
		return sayIfDone(cmd, c.DeclareIgnoredTags(cmd.Context(), tags), "ignoring %s", count(len(tags), "tag"))
	})
}

func declareChannelCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "channel NAME (load | register | counter | net | --withdraw)",
		Short: "Say what a channel holds",
		Long: `Say what a channel holds, at all times. This replaces what was declared for the same name and meters.

  load      A level, such as power, which holds until the next reading.
  register  It only counts up, and at its --top goes on from zero.
  counter   It counts up from zero after each --reset.
  net       A register that may run backwards. Its increase has a sign.`,
		Example: `  meterline declare channel power.kw load --interval 10s --valid -50..50
  meterline declare channel energy.kwh register --top 1000000 --max-rate 25
  meterline declare channel energy.kwh net --meter 700000..799999
  meterline declare channel energy.today counter --reset 1d --tz Europe/Berlin`,
		Args: arguments(1, 2),
	}
	var text params.Channel
	flags := cmd.Flags()
	flags.StringVar(&text.Meters, "meter", "", "only for this `id`, or a span such as 1000..1999")
	flags.StringVar(&text.Top, "top", "", "the `value` at which a register or net reads zero again: 100000 for five digits")
	flags.StringVar(&text.Reset, "reset", "", "the `period` of a counter's resets, such as 1d, 1w (from Monday) or 1mo")
	flags.StringVar(&text.ResetOffset, "reset-offset", "", "the `time` from the start of each period to its reset, such as 6h")
	flags.StringVar(&text.Zone, "tz", "", "the `zone` whose clock the resets follow (default UTC)")
	flags.StringVar(&text.Interval, "interval", "", "the usual `time` between readings, at most 1d")
	flags.StringVar(&text.MaxRate, "max-rate", "", "the greatest `change` in an hour")
	flags.StringVar(&text.Valid, "valid", "", "the `range` of true values, such as 0..100; any other counts as a missed reading")
	strict(flags)
	withdraw := flags.Bool("withdraw", false, "end the declaration that has this name and --meter")
	return connected(cmd, client.DefaultTimeout, func(c *client.Client, args []string) error {
		text.Name, text.Kind = args[0], strings.Join(args[1:], "")
		read, act, done := text.Declaration, c.DeclareChannel, "declared"
		switch {
		case *withdraw && text != params.Channel{Name: text.Name, Meters: text.Meters}:
			return usagef("--withdraw takes only the channel's name, and --meter")
		case *withdraw:
			read, act, done = text.Subject, c.WithdrawChannel, "withdrew"
		case text.Kind == "":
			return usagef("say whether it is a load, register, counter or net")
		}
		channel, err := read()
		if err != nil {
			return usageError{err}
		}
		return sayIfDone(cmd, act(cmd.Context(), channel), "%s %s", done, channel.Subject())
	})
}

func confirmDeclarationsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "confirm", Short: "Say that no declaration is missing, after an accepted loss", Args: arguments(0, 0)}
	return connected(cmd, client.DefaultTimeout, func(c *client.Client, _ []string) error {
		return sayIfDone(cmd, c.ConfirmDeclarations(cmd.Context()), "the declarations are confirmed")
	})
}

// warnOfLostDeclarations is silent if they cannot be read, since a listing of them says it too.
func warnOfLostDeclarations(ctx context.Context, out io.Writer, c *client.Client) {
	if all, err := c.Declarations(ctx); err == nil && all.Unsure {
		if sayf(out, "%s", lostDeclarations); all.TagsLost {
			sayf(out, "%s", declared.ErrLostTags)
		}
	}
}

func sayIfDone(cmd *cobra.Command, err error, format string, args ...any) error {
	if err == nil {
		sayf(cmd.OutOrStdout(), format, args...)
	}
	return err
}

func printDeclarations(w io.Writer, d params.Declarations) {
	if d.Lost {
		sayf(w, "%s", lostDeclarations)
	}
	if len(d.IgnoredTags) > 0 {
		sayf(w, "ignored tags: %s", strings.Join(d.IgnoredTags, " "))
	}
	if sayf(w, "ids are %s", d.IDs); len(d.Channels) == 0 {
		sayf(w, "no channel is declared")
		return
	}
	printCells(w, "CHANNEL", "METERS", "KIND", "TOP", "RESET", "OFFSET", "ZONE", "INTERVAL", "MAX RATE", "VALID")
	for _, c := range d.Channels {
		printCells(w, c.Name, cmp.Or(c.Meters, "all"), c.Kind, c.Top, c.Reset, c.ResetOffset, c.Zone, c.Interval, c.MaxRate, c.Valid)
	}
}

func printCells(w io.Writer, cells ...string) {
	for i, cell := range cells {
		cells[i] = cmp.Or(safetext.Line(cell), "-")
	}
	fmt.Fprintln(w, strings.Join(cells, "\t"))
}
