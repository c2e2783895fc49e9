package cli

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"meterline/client"
	"meterline/internal/dataio/export"
	"meterline/internal/dataio/params"
)

type queryOptions struct {
	params.Selection
	summary params.Summary
	destination
	meterFile        string
	partial, explain bool
}

func queryCommand() *cobra.Command {
	var o queryOptions
	cmd := &cobra.Command{
		Use:   "query (--meter M | --feeder F | --where NAME=VALUE | --all)",
		Short: "Read points, or summaries of them",
		Long: `Read the points with from <= time < to. A time is RFC 3339, a date or a local time in --tz, or like now-90d.
The exit code is 0 only for a complete answer, and 3 for a marked partial one.`,
		Example: `  meterline query --meter 8812 --last 90d --output 8812.parquet
  meterline query --feeder 14..20 --from 2026-01-01T02:00 --to 2026-01-01T03:00 --tz America/New_York --format csv
  meterline query --meter 8812 --every 1d --tz Europe/Berlin
  meterline query --feeder 14 --last 1h --every 1m --total
  meterline query --feeder 14..20 --channel energy.kwh --last 7d --every 1d --increase --by-feeder
  meterline query --feeder 14..20 --latest
  meterline query --where tariff=night --last 1d --every 15m --by transformer,phase`,
		Args: arguments(0, 0),
	}
	flags := cmd.Flags()
	o.addSelectionFlags(flags)
	flags.BoolVar(&o.All, "all", false, "every feeder")
	flags.StringArrayVar(&o.Where, "where", nil, whereUsage)
	flags.StringVar(&o.Last, "last", "", "the `duration` that ends now, or at --to")
	flags.BoolVar(&o.Latest, "latest", false, "only each series' last reading before --to or now, however old")
	flags.StringVar(&o.summary.Every, "every", "", "summarize in buckets of this `length`, such as 15m, 1h, 1d or 1mo")
	flags.StringVar(&o.Zone, "tz", "", "the time `zone` of dates, local times and buckets (default UTC)")
	flags.BoolVar(&o.summary.Total, "total", false, "with --every, add up the meters")
	flags.BoolVar(&o.summary.ByFeeder, "by-feeder", false, "with --every, add up each feeder's meters")
	flags.StringArrayVar(&o.summary.By, "by", nil, "with --every, add up the meters by these `attributes`, as in transformer,phase")
	flags.BoolVar(&o.summary.Increase, "increase", false, "with --every, give a register's growth, as the sum")
	o.addFlags(cmd)
	flags.BoolVar(&o.partial, "partial", false, "if a range is unavailable, give the rest and mark what is missing")
	flags.BoolVar(&o.explain, "explain", false, "print hops, ranges and times to standard error")
	strict(flags)
	return connected(cmd, 0, func(c *client.Client, _ []string) error { return o.run(cmd, c) })
}

// addSelectionFlags adds the flags that a query shares with a delete.
func (o *queryOptions) addSelectionFlags(flags *pflag.FlagSet) {
	flags.StringArrayVar(&o.Meters, "meter", nil, "meter `ids`, as in 8812,8813")
	flags.StringVar(&o.meterFile, "meter-file", "", "a `file` of meter ids, one a line; - is standard input")
	flags.StringArrayVar(&o.Feeders, "feeder", nil, "feeder `ids` and inclusive spans, as in 9,14..20")
	flags.StringArrayVar(&o.Channels, "channel", nil, "only this `channel`; may be repeated")
	flags.StringVar(&o.From, "from", "", "the first `time`")
	flags.StringVar(&o.To, "to", "", "the `time` to stop before")
}

func (o *queryOptions) run(cmd *cobra.Command, c *client.Client) error {
	if o.meterFile != "" {
		if err := o.readMeterFile(cmd.InOrStdin()); err != nil {
			return usagef("--meter-file: %w", err)
		}
	}
	query, err := o.Query(time.Now())
	if err != nil {
		return usageError{err}
	}
	query.Partial = o.partial
	if err := o.check(cmd); err != nil {
		return err
	}

	// An interrupted answer must end as a failed one does.
	ctx, stop := untilSignal(cmd.Context())
	defer stop()
	unmatched := newUnmatched(o.Selection, query)
	rows, copyTo, err := o.start(ctx, c, query, unmatched)
	if err != nil {
		return usageError{err}
	}
	defer rows.Close()
	var partial *client.PartialError
	err = o.write(func(out io.Writer) error {
		if _, err := copyTo(out); !errors.As(err, &partial) {
			return err
		}
		return nil
	})
	if export.Ahead(rows) {
		sayf(cmd.ErrOrStderr(), "note: readings that are dated after the present are left out; check the clocks of the meters and the nodes, or give --to")
	}
	if o.explain {
		sayf(cmd.ErrOrStderr(), "%s", strings.TrimSpace(rows.Explain().String()))
	}
	switch {
	case err == nil && partial != nil:
		return partial
	case err != nil && ctx.Err() != nil:
		return errors.New("interrupted before the answer was complete")
	case err == nil && (o.summary.Total || o.summary.ByFeeder || len(o.summary.By)+len(o.Where) > 0):
		unmatched.lookUpAndSay(ctx, c, cmd.ErrOrStderr())
	case err == nil:
		unmatched.say(cmd.ErrOrStderr())
	}
	return err
}

func (o *queryOptions) readMeterFile(in io.Reader) error {
	if o.meterFile != "-" {
		file, err := os.Open(o.meterFile)
		if err != nil {
			return err
		}
		defer file.Close()
		in = file
	}
	meters, err := params.MeterLines(in)
	o.Meters = append(o.Meters, meters...)
	return err
}

// outputFormat refuses a file whose name promises what it would not hold.
func outputFormat(given export.Format, path string) (export.Format, error) {
	extension := strings.ToLower(strings.TrimPrefix(filepath.Ext(path), "."))
	switch {
	case slices.Contains([]string{"gz", "tgz", "zst", "bz2", "xz", "lz4", "zip", "7z", "xlsx", "xls"}, extension):
		return "", usagef("--output: .%s files cannot be written; use .csv or .parquet, which is compressed, or pipe the answer to another program", extension)
	case given != "":
		return given, nil
	case extension == "" || extension == "txt":
		return export.Table, nil
	}
	format, err := export.ParseFormat(extension, export.Formats...)
	if err != nil {
		return "", usagef("--output: .%.32s is not a known format; use .csv, .json, .arrow, .parquet or .txt, or give --format", extension)
	}
	return format, nil
}

// answer is what points and summaries have in common.
type answer interface {
	Explain() client.Explanation
	Close()
}

func (o *queryOptions) start(ctx context.Context, c *client.Client, query client.Query, names *unmatched) (_ answer, copyTo func(io.Writer) (int64, error), _ error) {
	zone, _ := o.Location() // checked with the query
	if !o.summary.IsGiven() {
		rows := watchedRows{c.Query(ctx, query), names}
		if o.format == export.Table {
			return rows, func(out io.Writer) (int64, error) { return export.CopyTable(out, zone, rows) }, nil
		}
		return rows, func(out io.Writer) (int64, error) { return export.Copy(out, o.format, rows, o.partial) }, nil
	}
	summary, err := o.summary.Query(query, zone)
	if err != nil {
		return nil, nil, err
	}
	rows := watchedSummaries{c.Summarize(ctx, summary), names}
	return rows, func(out io.Writer) (int64, error) { return export.CopySummaries(out, o.format, &summary, rows) }, nil
}
