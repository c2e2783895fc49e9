package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"meterline/client"
	"meterline/internal/base/safetext"
	"meterline/internal/dataio/csvimport"
	"meterline/internal/dataio/export"
	"meterline/internal/dataio/params"
	"meterline/internal/points/keys"
)

func importCommand() *cobra.Command {
	var o csvimport.Options
	cmd := &cobra.Command{
		Use:   "import FILE",
		Short: "Save the readings in a CSV or Parquet file",
		Long: `Save the readings in a CSV or Parquet file, or in standard input if FILE is "-".

Long form: the columns feeder,meter,channel,time,value.
Wide form: a time column, and one column a channel, named by its header.

The layout is worked out from the file. Where it could be read in two ways, the
message names the flag that settles it. It is safe to import a file again.`,
		Example: "  meterline import house4.csv --meter 4 --tz Europe/London",
		Args:    arguments(1, 1),
	}
	flags := cmd.Flags()
	flags.StringVar(&o.Feeder, "feeder", "", "the feeder `id`, if no column gives it")
	flags.StringVar(&o.Meter, "meter", "", "the meter `id`, if no column gives it")
	flags.StringVar(&o.Channel, "channel", "", "the channel's `name`, for a file with one column of values")
	flags.StringVar(&o.FeederColumn, "feeder-column", "", "the `column` of feeder ids, by name or number")
	flags.StringVar(&o.MeterColumn, "meter-column", "", "the `column` of meter ids")
	flags.StringSliceVar(&o.ChannelColumns, "channel-column", nil, "`columns`, such as a register or a unit, whose cells become part of the channel")
	flags.StringSliceVar(&o.ValueColumns, "value-column", nil, "the only `columns` that hold readings")
	flags.StringSliceVar(&o.TimeColumns, "time-column", nil, "the time's `column`, or two as DATE,TIME or DATE,PERIOD")
	parsed(cmd, &o.Period, "period", "the `length` of a day's numbered periods, such as 30m", params.Duration)
	flags.BoolVar(&o.PeriodsFromZero, "periods-from-zero", false, "a day's first period has the number 0, not 1")
	flags.BoolVar(&o.PeriodsElapsed, "periods-elapsed", false, "periods count the time since midnight, also on a day when the clocks change")
	choice(cmd, &o.PeriodEdge, "period-edge", "when a period's reading is saved, or none if the file has no periods", csvimport.PeriodStart, csvimport.PeriodEnd, csvimport.NoPeriods)
	choice(cmd, &o.Midnight, "midnight", "which end of its date 00:00 is", csvimport.DayStart, csvimport.DayEnd)
	choice(cmd, &o.RepeatedHour, "repeated-hour", "which pass is meant, where a series has the hour that comes twice only once; paired if its passes alternate",
		csvimport.FirstPass, csvimport.SecondPass, csvimport.PairedPasses)
	choice(cmd, &o.DoubledRows, "doubled-rows", "what two like rows are in the hour that comes twice", csvimport.BothPasses, csvimport.Copies)
	parsed(cmd, &o.Separator, "separator", "the `character` between cells, or tab or space", parseSeparator)
	addTextFlags(cmd, &o)
	addDecimalFlag(cmd, &o)
	flags.IntVar(&o.HeaderLine, "header-line", 0, "the `number` of the line that names the columns")
	flags.StringSliceVar(&o.ColumnNames, "columns", nil, "`names` for all columns, in place of a header")
	flags.StringSliceVar(&o.IgnoreColumns, "ignore-column", nil, "`columns` to leave out, by name or number")
	flags.BoolVar(&o.SkipBadRows, "skip-bad-rows", false, "leave out rows that cannot be read, and go on")
	flags.BoolVar(&o.LastWins, "last-wins", false, "of two values for one channel and time, save the later in the file")
	flags.BoolVar(&o.NoBlankCells, "no-blank-cells", false, "between spaces, every row has all its cells")
	dryRun := flags.Bool("dry-run", false, "read the whole file and print its points as CSV, but save nothing")
	strict(flags)
	return connected(cmd, client.DefaultTimeout, func(c *client.Client, args []string) error {
		in, name, done, err := openInput(cmd, args)
		if err != nil {
			return err
		}
		defer done()
		if path, err := filepath.Abs(args[0]); err == nil && args[0] != "-" {
			o.Folders = csvimport.FoldersOf(path)
		}
		switch err = checkNotKilled(in); {
		case err != nil:
		case *dryRun:
			err = preview(cmd.OutOrStdout(), in, o)
		default:
			err = load(cmd, c, in, o)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		return nil
	})
}

func load(cmd *cobra.Command, c *client.Client, in io.Reader, o csvimport.Options) error {
	// An interrupted import must still say how far it got.
	ctx, stop := untilSignal(cmd.Context())
	defer stop()
	l, meter := newLoader(ctx, c), newProgress(cmd.ErrOrStderr(), in)
	ids := sync.OnceValues(func() (client.IDs, bool) {
		declared, err := c.Declarations(ctx)
		return declared.IDs, err == nil && !declared.Unsure
	})
	o.IDsPerFeeder = func() bool {
		declared, known := ids()
		return known && declared == client.IDsPerFeeder
	}
	// With unique ids, a point may correct another feeder's.
	o.IDsUnique = func() bool {
		declared, known := ids()
		return !known || declared == client.IDsUnique
	}
	l.keysDecideAll = func() bool { return !o.IDsUnique() }
	report, err := readInto(ctx, l, meter, in, o)
	if err == nil {
		err = l.flush()
	}
	err = l.end(err)
	meter.clear()
	switch {
	case err != nil && l.saved == 0 && !errors.Is(err, client.ErrUnknown):
		return fmt.Errorf("%w\nnothing was saved", err)
	case err != nil:
		return fmt.Errorf("%w\nstopped with at least %s saved; it is safe to import the file again", err, count(l.saved, "point"))
	}
	if l.expired > 0 {
		return l.tooOld()
	}
	summary := fmt.Sprintf("saved %s from %s", count(l.saved, "point"), count(report.Rows, "row"))
	if report.EmptyCells > 0 {
		summary += fmt.Sprintf("; %s had no reading", count(report.EmptyCells, "cell"))
	}
	if report.BadRows > 0 {
		summary += "; skipped " + count(report.BadRows, "bad row")
	}
	sayf(cmd.OutOrStdout(), "%s", summary)
	return nil
}

var errInterrupted = errors.New("interrupted before the end of the file")

// readInto returns when ctx ends, even if a pipe is silent, and then has done with meter, and with all of l but its unsent batch.
func readInto(ctx context.Context, l *loader, meter *progress, in io.Reader, o csvimport.Options) (csvimport.Report, error) {
	var using sync.Mutex
	use := func(act func() error) error {
		using.Lock()
		defer using.Unlock()
		if ctx.Err() != nil {
			return errInterrupted
		}
		return act()
	}
	o.Flush = func() error { return use(l.send) }
	var report csvimport.Report
	ended := make(chan error, 1)
	go func() {
		var err error
		// Unless the last wins, no two points have one key.
		ofParquet := func() { l.unordered = !o.LastWins && l.keysDecideAll() }
		report, err = readPoints(in, o, ofParquet, func(s keys.Series, at int64, value float64) error {
			if s.Feeder == "" { // which may correct, or be replaced by, a reading of any feeder
				l.unordered = false
			}
			err := l.batch.Add(client.Point{Feeder: s.Feeder, Meter: s.Meter, Channel: s.Channel, Time: at, Value: value})
			if err != nil || l.batch.Len() < batchPoints {
				return err
			}
			return use(func() error {
				err := l.send()
				meter.show(l.saved)
				return err
			})
		})
		ended <- err
	}()
	select {
	case err := <-ended:
		// The signal may have ended the pipe's writer too, in mid-row.
		return report, use(func() error { return err })
	case <-ctx.Done():
		return csvimport.Report{}, use(ctx.Err)
	}
}

func preview(out io.Writer, in io.Reader, o csvimport.Options) error {
	if isTerminal(out) {
		out = safetext.Terminal(out)
	}
	w := export.NewWriter(out, export.CSV, false)
	_, err := readPoints(in, o, func() {}, func(s keys.Series, at int64, value float64) error {
		return w.Write(s, []int64{at}, []float64{value})
	})
	if err != nil {
		w.Fail(err)
		return err
	}
	return w.Finish(nil)
}

func parseSeparator(text string) (rune, error) {
	switch {
	case text == "tab" || text == `\t`:
		return '\t', nil
	case text == "space":
		return ' ', nil
	case len(text) == 1 && strings.Contains(",;|:^~ \t", text):
		return rune(text[0]), nil
	}
	return 0, errors.New("give one of , ; | : ^ ~ tab space")
}
