package cli

import (
	"errors"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"meterline/client"
	"meterline/internal/base/scratch"
	"meterline/internal/dataio/csvimport"
	"meterline/internal/dataio/export"
	"meterline/internal/dataio/params"
)

const whereUsage = "only while an attribute has a value, as in `transformer=T5100`; may be repeated"

func metersCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "meters [--meter M] [--where NAME=VALUE] [--at TIME]",
		Short: "List or load meters' attributes, such as transformer and tariff",
		Long:  "List meters' attributes, with a row for each period in which they stay the same.",
		Example: `  meterline meters load connections.csv
  meterline meters --meter 8812
  meterline meters --where transformer=T5100 --at now --format csv`,
		Args: arguments(0, 0),
	}
	var o queryOptions
	flags := cmd.Flags()
	flags.StringArrayVar(&o.Meters, "meter", nil, "meter `ids`, as in 8812,8813")
	flags.StringArrayVar(&o.Where, "where", nil, whereUsage)
	at := flags.String("at", "", "only the attributes at this `time`")
	flags.StringVar(&o.Zone, "tz", "", "the time `zone` of dates and local times (default UTC)")
	o.addFlags(cmd)
	strict(flags)
	cmd.AddCommand(loadMetersCommand())
	return connected(cmd, 0, func(c *client.Client, _ []string) error {
		query, err := o.Attributes(*at, time.Now())
		if err != nil {
			return usageError{err}
		}
		if err := o.check(cmd); err != nil {
			return err
		}
		ctx, stop := untilSignal(cmd.Context())
		defer stop()
		var partial *client.PartialError
		if query.Names, err = c.AttributeNames(ctx); err != nil && !errors.As(err, &partial) {
			return err
		}
		zone, _ := o.Location() // checked with the query
		query.Partial = true
		if err = o.write(func(out io.Writer) error {
			if _, err := export.CopyAttributes(out, o.format, zone, query.Names, c.Attributes(ctx, query), false); !errors.As(err, &partial) {
				return err
			}
			return nil
		}); err == nil && partial != nil {
			return partial
		}
		return err
	})
}

func loadMetersCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "load FILE",
		Short: "Store meters' attributes from a CSV file, or - for standard input",
		Long: `Store meters' attributes. The first line names the columns: meter, perhaps feeder and valid_from, and one for each attribute.
A value holds from valid_from, or since always, until a later row of its meter has that attribute. An empty cell ends it.
If a line is bad, nothing is stored. A load that fails later is safe to repeat.`,
		Example: "  meterline meters load connections.csv --tz Europe/Berlin",
		Args:    arguments(1, 1),
	}
	var o csvimport.Options
	addTextFlags(cmd, &o)
	strict(cmd.Flags())
	return connected(cmd, client.DefaultTimeout, func(c *client.Client, args []string) error {
		file, size, err := openToReadTwice(args[0], cmd.InOrStdin())
		if err != nil {
			return err
		}
		defer file.Close()
		table, err := params.AttributeFile(io.NewSectionReader(file, 0, size), o)
		if err != nil {
			return err
		}
		progress := newProgress(cmd.ErrOrStderr(), nil)
		table.Progress = func(step string, rows int64) {
			progress.say(func() string { return count(int(rows), "row") + " " + step })
		}
		ctx, stop := untilSignal(cmd.Context())
		defer stop()
		rows, err := c.LoadAttributes(ctx, table)
		progress.clear()
		return sayIfDone(cmd, err, "loaded %s", count(int(rows), "row"))
	})
}

// openToReadTwice copies a pipe to a file that has no name.
func openToReadTwice(path string, in io.Reader) (file *os.File, size int64, err error) {
	if path != "-" {
		if file, err = os.Open(path); err != nil {
			return nil, 0, err
		}
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			return file, info.Size(), nil
		}
		defer file.Close()
		in = file
	}
	spool, err := scratch.File()
	if err != nil {
		return nil, 0, err
	}
	if size, err = io.Copy(spool, in); err != nil {
		scratch.Discard(spool)
		return nil, 0, err
	}
	return spool, size, nil
}
