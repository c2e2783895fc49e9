package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"meterline/client"
	"meterline/internal/cluster/setting"
	"meterline/internal/dataio/lineproto"
)

const (
	// Up to readAhead pieces of input are read while a write is in flight.
	pieceBytes, readAhead = 64 << 10, 256
	// maxUnparsed bounds the wait for a line to end.
	maxUnparsed = 4 << 20
	// quotePatience bounds the wait for a string to close, while whole lines stand behind it.
	quotePatience = time.Second
)

func writeCommand() *cobra.Command {
	parser := lineproto.Parser{Stream: new(lineproto.Stream)}
	cmd := &cobra.Command{
		Use:     "write [FILE]",
		Short:   "Save InfluxDB line protocol from a file or standard input",
		Long:    "Save InfluxDB line protocol from a file or standard input.\nGood lines are saved and bad ones are named. The exit code is 0 only if every line is saved.",
		Example: "  echo 'power,feeder=14,meter=8812 kw=1.25 1767225600' | meterline write --precision s",
		Args:    arguments(0, 1),
	}
	parsed(cmd, &parser.Precision, "precision", "the unit of timestamps: `ns|us|ms|s` (default ns)", lineproto.ParsePrecision)
	return connected(cmd, client.DefaultTimeout, func(c *client.Client, args []string) error {
		in, name, done, err := openInput(cmd, args)
		if err != nil {
			return err
		}
		defer done()
		info, err := c.Info(cmd.Context())
		if err != nil {
			return err
		}
		if info.Cluster == "" {
			return errors.New("the node " + info.Unjoined)
		}
		parser.FeederTag, parser.MeterTag = info.FeederTag, info.MeterTag
		if parser.IgnoredTags, err = c.IgnoredTags(cmd.Context()); err != nil {
			return fmt.Errorf("nothing was saved, since the ignored tags cannot be read: %w", err)
		}

		l := newLoader(cmd.Context(), c)
		err = writeLines(l, &parser, transform.NewReader(in, unicode.BOMOverride(transform.Nop)))
		err = l.end(err)
		if parser.Refused.Count > 0 {
			sayf(cmd.ErrOrStderr(), "%s", parser.Refused.Describe(parser.Refused.Count, "\n"))
		}
		switch {
		case err != nil:
			return fmt.Errorf("%s: %w\nstopped with at least %s saved; %s", name, err, count(l.saved, "point"), parser.RetryAdvice())
		case l.expired > 0:
			return fmt.Errorf("%s: %w", name, l.tooOld())
		case parser.Refused.Count > 0:
			return fmt.Errorf("%s: refused all or part of %s, and saved %s", name, count(parser.Refused.Count, "line"), count(l.saved, "point"))
		}
		sayf(cmd.OutOrStdout(), "saved %s", count(l.saved, "point"))
		return nil
	})
}

// writeLines sends large batches while input is plentiful, and whatever it has when input pauses.
func writeLines(l *loader, parser *lineproto.Parser, in io.Reader) error {
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	pieces := make(chan piece, readAhead)
	go readPieces(ctx, in, pieces)
	var unparsed []byte
	// heldSince is when unparsed began to hold a line end.
	var heldSince time.Time
	tagsAsOf := time.Now()
	for {
		next, err := nextPiece(l, pieces, heldSince)
		if err != nil {
			return err
		}
		if now := time.Now(); now.Sub(tagsAsOf) > setting.MaxAge && len(unparsed)+len(next.text) > 0 {
			tags, err := l.client.IgnoredTags(ctx)
			if err != nil {
				return fmt.Errorf("the ignored tags cannot be read: %w", err)
			}
			parser.Ignore(tags)
			tagsAsOf = now
		}
		// A clock that is set back must not date a line before, or on, an earlier one unnoticed.
		if next.at.UnixNano() > parser.Now.UnixNano() || parser.Now.IsZero() {
			parser.Now = next.at
		}
		final := errors.Is(next.err, io.EOF)
		linesRead := parser.LinesRead()
		unparsed = parser.Parse(append(unparsed, next.text...), final, l.batch, math.MaxInt)
		switch lines := bytes.LastIndexByte(unparsed, '\n') + 1; {
		case lines == 0:
			heldSince = time.Time{}
		case heldSince.IsZero() || parser.LinesRead() > linesRead:
			heldSince = next.at
		case next.at.Sub(heldSince) >= quotePatience:
			parser.Parse(unparsed[:lines], true, l.batch, math.MaxInt)
			unparsed, heldSince = unparsed[lines:], time.Time{}
		}
		switch {
		case parser.Postponed != nil:
			return parser.Postponed
		case final:
			return l.flush()
		case next.err != nil:
			return next.err
		case len(unparsed) > maxUnparsed && lineproto.HasLoneCR(unparsed):
			return fmt.Errorf("line %d: %w", parser.LinesRead()+1, lineproto.ErrLoneCR)
		case len(unparsed) > maxUnparsed:
			return fmt.Errorf("line %d does not end within %s", parser.LinesRead()+1, size(maxUnparsed))
		case l.batch.Len() >= batchPoints || l.batch.Len() > 0 && time.Since(l.lastSent) > time.Second:
			if err := l.send(); err != nil {
				return err
			}
		}
	}
}

// nextPiece saves what there is if input pauses. It gives an empty piece once lines have been held for too long.
func nextPiece(l *loader, pieces <-chan piece, heldSince time.Time) (piece, error) {
	select {
	case next := <-pieces:
		return next, nil
	case <-time.After(20 * time.Millisecond):
	}
	if err := l.flush(); err != nil {
		return piece{}, err
	}
	var overdue <-chan time.Time
	if !heldSince.IsZero() && len(pieces) == 0 {
		overdue = time.After(time.Until(heldSince.Add(quotePatience)))
	}
	select {
	case next := <-pieces:
		return next, nil
	case at := <-overdue:
		return piece{at: at}, nil
	}
}

type piece struct {
	text []byte
	// at is when it arrived, which may be long before it is parsed.
	at  time.Time
	err error
}

func readPieces(ctx context.Context, in io.Reader, pieces chan<- piece) {
	buffer := make([]byte, pieceBytes)
	for {
		n, err := in.Read(buffer)
		select {
		case pieces <- piece{bytes.Clone(buffer[:n]), time.Now(), err}:
		case <-ctx.Done():
			return
		}
		if err != nil {
			return
		}
	}
}
