package cli

import (
	"cmp"

	"github.com/spf13/cobra"

	"meterline/client"
	"meterline/internal/base/safetext"
	"meterline/internal/dataio/export"
	"meterline/internal/dataio/params"
)

func listCommand() *cobra.Command {
	var (
		selection params.Selection
		format    export.Format
		limit     int
		partial   bool
	)
	cmd := &cobra.Command{
		Use:   "list (feeders | meters | channels)",
		Short: "Name the feeders, meters or channels that have points",
		Example: `  meterline list feeders
  meterline list meters --feeder 14
  meterline list channels --meter 8812`,
		ValidArgs: []string{string(client.Feeders), string(client.Meters), string(client.Channels)},
		Args:      arguments(1, 1),
	}
	flags := cmd.Flags()
	flags.StringArrayVar(&selection.Meters, "meter", nil, "only these meter `ids`, as in 8812,8813")
	flags.StringArrayVar(&selection.Feeders, "feeder", nil, "only these feeder `ids` and inclusive spans, as in 9,14..20")
	flags.IntVar(&limit, "limit", 0, "stop after this `many` (default all)")
	choice(cmd, &format, "format", "the format (default table)", export.TextFormats...)
	flags.BoolVar(&partial, "partial", false, "if a range is unavailable, give the rest and mark what is missing")
	strict(flags)
	return connected(cmd, 0, func(c *client.Client, args []string) error {
		query, err := selection.List(client.Level(args[0]), limit)
		if err != nil {
			return usageError{err}
		}
		query.Partial = partial
		out := cmd.OutOrStdout()
		if isTerminal(out) {
			out = safetext.Terminal(out)
		}
		ctx, stop := untilSignal(cmd.Context())
		defer stop()
		unmatched := newUnmatched(selection, client.Query{Meters: query.Meters})
		given, err := export.CopyNames(out, cmp.Or(format, export.Table), query.Level, watchedNames{c.List(ctx, query), unmatched})
		if err == nil && (limit == 0 || given < int64(limit)) {
			unmatched.say(cmd.ErrOrStderr())
		}
		return err
	})
}
