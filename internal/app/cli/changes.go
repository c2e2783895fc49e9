package cli

import (
	"cmp"
	"context"
	"errors"
	"io"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"meterline/client"
	"meterline/internal/dataio/export"
	"meterline/internal/dataio/params"
)

type changesOptions struct {
	params.Selection
	destination
	cursorFile            string
	exchanges, attributes bool
}

func changesCommand() *cobra.Command {
	var o changesOptions
	cmd := &cobra.Command{
		Use:   "changes (--all | --feeder F | --attributes) --cursor FILE",
		Short: "Read what has been written or deleted since the last time",
		Long: `Read what has changed since the cursor in a file, or every point if there is no such file. The file is replaced once all is written.
A row with no value is a deletion. Apply all of those first, and then the points. A change may come again.`,
		Example: `  meterline changes --all --cursor billing.cursor --output "changes-$(date +%s).parquet"
  meterline changes --feeder 14..20 --channel energy.kwh --cursor north.cursor --format csv`,
		Args: arguments(0, 0),
	}
	flags := cmd.Flags()
	flags.BoolVar(&o.All, "all", false, "every feeder")
	flags.StringArrayVar(&o.Feeders, "feeder", nil, "feeder `ids` and inclusive spans, as in 9,14..20")
	flags.StringArrayVar(&o.Channels, "channel", nil, "only this `channel`; may be repeated")
	flags.StringVar(&o.cursorFile, "cursor", "", "the `file` that remembers how far this selection has been read")
	flags.BoolVar(&o.exchanges, "exchanges", false, "the declared exchanges, in place of the readings")
	flags.BoolVar(&o.attributes, "attributes", false, "all meters' attributes, in place of the readings")
	cmd.MarkFlagsMutuallyExclusive("attributes", "exchanges")
	cmd.MarkFlagsMutuallyExclusive("attributes", "feeder")
	cmd.MarkFlagsMutuallyExclusive("attributes", "channel")
	o.addFlags(cmd)
	strict(flags)
	_ = cmd.MarkFlagRequired("cursor") // the flag exists
	return connected(cmd, 0, func(c *client.Client, _ []string) error { return o.run(cmd, c) })
}

func (o *changesOptions) run(cmd *cobra.Command, c *client.Client) error {
	o.All = o.All || o.attributes
	query, err := o.Changes(time.Now())
	if err != nil {
		return usageError{err}
	}
	if err := o.check(cmd); err != nil {
		return err
	}
	if o.cursorFile == "-" {
		return usagef("--cursor needs a file, which is read and then replaced")
	} else if o.stdout == nil && samePath(o.output, o.cursorFile) {
		return usagef("--output and --cursor name the same file")
	}
	unlock, err := lockCursor(o.cursorFile)
	if err != nil {
		return err
	}
	defer unlock()
	cursor, err := readCursor(o.cursorFile)
	if err != nil {
		return err
	}
	ctx, stop := untilSignal(cmd.Context())
	defer stop()
	var next string
	err = o.write(func(out io.Writer) (err error) {
		next, err = o.pull(ctx, out, c, query, cursor)
		return err
	})
	switch {
	case err != nil && ctx.Err() != nil:
		return errors.New("interrupted before the answer was complete, so the cursor is as it was")
	case errors.Is(err, client.ErrStaleCursor), errors.Is(err, client.ErrInvalid) && cursor != "":
		return unusableCursor(o.cursorFile, err)
	case err != nil:
		return err
	}
	return saveCursor(o.cursorFile, next)
}

// pull writes the changes, and returns the next cursor.
func (o *changesOptions) pull(ctx context.Context, out io.Writer, c *client.Client, query client.Query, cursor string) (next string, err error) {
	if o.attributes {
		pull, err := c.AttributeChanges(ctx, cursor)
		if err != nil {
			return "", err
		}
		_, err = export.CopyAttributes(out, o.format, time.UTC, pull.Names, pull.Periods(), true)
		return pull.Cursor, o.conclude(err, pull.Cursor, cursor == "")
	}
	start := c.Changes
	if o.exchanges {
		start = c.ExchangeChanges
	}
	changes := start(ctx, query, cursor)
	defer changes.Close()
	err = o.answer(out, changes, cursor == "")
	return changes.Cursor(), err
}

func (o *changesOptions) answer(out io.Writer, changes *client.Changes, first bool) error {
	_, err := export.CopyChanges(out, o.format, changes, false)
	return o.conclude(err, changes.Cursor(), first)
}

// conclude has a first pull leave a cursor, before its output gets a name and can be applied.
// If it died with none, the next would be a first pull too, and lack the deletions in between.
func (o *changesOptions) conclude(err error, next string, first bool) error {
	if err = cmp.Or(err, syncIfFile(o.stdout)); err != nil || !first {
		return err
	}
	return saveUnread(o.cursorFile, next)
}

func samePath(a, b string) bool {
	// A path that cannot be followed fails later, when it is written.
	resolve := func(path string) string {
		path, _ = filepath.Abs(path)
		path, _ = followLinks(path)
		return path
	}
	return resolve(a) == resolve(b)
}
