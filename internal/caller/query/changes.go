package query

import (
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"slices"

	"meterline/internal/caller/pin"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/scan"
	"meterline/internal/cluster/changes"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
)

// ErrStaleCursor means that the cluster cannot tell what has changed since a cursor.
var ErrStaleCursor = changes.ErrStale

// marksAtOnce bounds the ranges whose records a pull holds.
const marksAtOnce = 32

// Pull streams what has changed since a cursor, and is for one goroutine at a time.
//
// It takes a few ranges at a time. It asks for their records, gives their deletions, and then reads their boxes with ordinary
// scans. Those come later, so they show all that the records did, unless it has since been removed. So it then asks again, and
// gives the later deletions too. Those, and whatever else the scans show, come again in the next pull.
// The second answer also bounds what the scans have seen, so that the cursor is refused if a range is taken back to before that.
//
// A pull of several feeders reads pins, and goes as far in each record as those do. It needs no second answer, unless it loses them.
type Pull struct {
	run run
	// within has the times and channels.
	within keys.Selection
	// cursor has the marks that are done with. Those of parts come next, and then those of ahead.
	cursor changes.Cursor
	parts  []pulledPart
	ahead  []changes.Mark
	// scanned has the marks to ask about again: those of the keys that are read. They have no Index where the reader has no older points.
	scanned []changes.Mark

	// feeders are its keys if they are of several, until it has begun. It then has pins.
	feeders keys.Spans
	// exchanges is set if it reports them, and themselves if it gives those in place of readings.
	exchanges  *pulledExchanges
	themselves *exchangeRows

	deletions, reads []keys.Selection
	deletion         *keys.Selection
	rows             *Reader
	err              error
	// ended says that all has been given.
	closed, ended bool
}

// pulledPart has the marks of one report's keys: while its changes are being given, and once they all have been.
// ifUnpinned takes the place of after if its scans may have seen later entries than the report.
type pulledPart struct{ during, after, ifUnpinned changes.Mark }

// Changes starts a pull of all feeders or of some. An empty cursor gives every point.
func Changes(ctx context.Context, host Host, of plan.Select, cursor string) *Pull {
	return startPull(ctx, host, of, cursor, false)
}

// ExchangeChanges is Changes for the exchanges that were declared for those feeders.
func ExchangeChanges(ctx context.Context, host Host, of plan.Select, cursor string) *Pull {
	return startPull(ctx, host, of, cursor, true)
}

func startPull(ctx context.Context, host Host, of plan.Select, cursor string, ofExchanges bool) *Pull {
	if len(of.Meters) > 0 || of.Partial {
		return FailedPull(route.Invalid(errors.New("changes are of whole feeders or of all, and are never partial")))
	}
	if err := of.Check(); err != nil {
		return FailedPull(route.Invalid(err))
	}
	within := keys.Selection{From: of.From, To: of.To, Channels: slices.Compact(slices.Sorted(slices.Values(of.Channels)))}
	spans := keys.Spans(Request(&of).Spans).Disjoint()
	p := &Pull{run: run{host: host, ctx: ctx}, within: within, exchanges: new(pulledExchanges)}
	if ofExchanges {
		p.themselves = &exchangeRows{feeders: spans}
		return p.resume(nil, cursor)
	}
	if p = p.resume(spans, cursor); of.HasManyFeeders() && of.From < of.To {
		p.feeders = spans
	}
	return p
}

// FailedPull returns one that has only an error.
func FailedPull(err error) *Pull { return &Pull{err: err, closed: true} }

// resume takes the cursor of a pull of some spans of points.
func (p *Pull) resume(spans []keys.Span, cursor string) *Pull {
	hash := fnv.New64a()
	_, _ = fmt.Fprintf(hash, "%d %d %x", p.within.From, p.within.To, p.within.Channels)
	if p.themselves != nil {
		_, _ = fmt.Fprint(hash, p.themselves.feeders)
	}
	if p.cursor.Selection = hash.Sum64(); cursor == "" {
		for _, span := range spans {
			p.ahead = append(p.ahead, changes.Mark{Span: span, Unread: true})
		}
		return p
	}
	old, err := changes.ParseCursor(cursor)
	if err == nil && (old.Selection != p.cursor.Selection || p.exchanges != nil && !p.exchanges.takeMarks(old) || !old.Tiles(spans)) {
		err = errors.New("the cursor is for other feeders, channels or times; keep one for each selection")
	}
	if err != nil {
		return FailedPull(route.Invalid(err))
	}
	p.cursor.Cluster, p.ahead = old.Cluster, old.Marks
	return p
}

// Changed returns selections that cover all that has been written or deleted in a span since a cursor, and the
// next cursor. It reads no points. With an empty cursor the whole span has changed.
func Changed(ctx context.Context, host Host, span keys.Span, cursor string) (changed []keys.Selection, next string, err error) {
	p := (&Pull{run: run{host: host, ctx: ctx}, within: keys.All(span)}).resume([]keys.Span{span}, cursor)
	for p.err == nil && len(p.ahead) > 0 {
		p.inquire()
		changed = append(append(changed, p.deletions...), p.reads...)
		p.finishParts(len(p.parts))
	}
	if p.err != nil {
		return nil, "", p.err
	}
	return changed, p.Cursor(), nil
}

// inquire asks for the records of the next marks. If it fails, they stay ahead.
func (p *Pull) inquire() {
	marks := p.ahead[:min(len(p.ahead), marksAtOnce)]
	if pins := p.run.pins; pins != nil {
		pins.Pass(marks[0].Span.Start)
	}
	p.deletions, p.reads, p.scanned = nil, nil, nil
	if p.err = p.ask(marks, p.hear); p.err != nil {
		p.parts = nil
	} else {
		p.ahead = p.ahead[len(marks):]
	}
}

func (p *Pull) ask(marks []changes.Mark, hear func(changes.Mark, *changes.Report) error) error {
	heard := func(mark changes.Mark, report *changes.Report) error {
		if channels := p.within.Channels; len(channels) == 0 || slices.Contains(channels, "") {
			report.Record.BlurEmptyChannel()
		}
		return hear(mark, report)
	}
	return p.run.read(read.Request{From: keys.MinTime, To: keys.MaxTime, Inquiry: &scan.Inquiry{Marks: marks, Heard: heard}}).Drain()
}

func (p *Pull) hear(old changes.Mark, report *changes.Report) error {
	after, err := report.After(p.cursor.Cluster, old)
	if err != nil {
		return err
	}
	if pins := p.run.pins; pins != nil {
		if after.Index, err = cutToPins(report, pins, old.Span); err != nil {
			return err
		}
	}
	within := p.within
	within.Span, p.cursor.Cluster = old.Span, report.Cluster
	doubted := report.Doubts(old)
	if doubted {
		report.Record.Removed, old.Unread = []changes.Removal{{Selection: keys.All(old.Span)}}, true
	}
	p.deletions = append(p.deletions, report.Record.Deletions(within)...)
	readsBefore := len(p.reads)
	if !old.Unread {
		p.exchanges.addTo(&report.Record, old.Span)
		p.reads = append(p.reads, report.Record.Reads(within)...)
	} else if within.From < within.To {
		p.reads = append(p.reads, within)
	}
	sight, isRead := report.Sight(), len(p.reads) > readsBefore
	if old.Index != 0 && isRead {
		p.scanned = append(p.scanned, after)
	} else if isRead {
		p.scanned = append(p.scanned, changes.Mark{Span: old.Span})
	}
	if old.Index == 0 {
		// A reader who stops halfway must still hear of the deletion of what it was given.
		old = after
		old.Unread = true
	}
	if !doubted { // or else it stays in doubt until the deletion has been given
		old = old.Seeing(report.Sight())
	}
	p.parts = append(p.parts, pulledPart{during: old, after: after.Seeing(sight), ifUnpinned: after.Seeing(changes.Sight{Branch: sight.Branch, Index: sight.Index, Open: isRead})})
	return nil
}

// cutToPins takes from a report the deletes that came after the pins, and returns the index that all of those have reached.
// What is blurred, and a step of retention, may stand for earlier ones. Those stay, and come again in the next pull.
func cutToPins(report *changes.Report, pins *pin.Set, span keys.Span) (index uint64, err error) {
	earliest, latest, err := pins.Stamps(span)
	if err == nil && earliest.Epoch() != report.Epoch {
		err = fmt.Errorf("%w: a loss was accepted in %s during the pull; pull again", route.ErrUnavailable, span)
	}
	report.Record.Removed = slices.DeleteFunc(report.Record.Removed, func(r changes.Removal) bool {
		return r.Index > latest.Index() && !r.Blurred && r.Selection.Span != allPoints
	})
	return earliest.Index(), err
}

// hearAgain takes the deletions that the scans may have seen. Without them, a reader would keep the old value of a point
// that was corrected before the pull and deleted during it.
func (p *Pull) hearAgain(mark changes.Mark, report *changes.Report) error {
	if _, err := report.After(p.cursor.Cluster, mark); err != nil {
		return err
	}
	p.cursor.CloseSight(mark.Span, report)
	// It would take points that have been given, and none may come twice.
	if slices.ContainsFunc(report.Record.Removed, func(r changes.Removal) bool { return r.Blurred }) {
		return fmt.Errorf("%w: %s had too many deletes while it was being read; pull again", route.ErrUnavailable, mark.Span)
	}
	within := p.within
	within.Span = mark.Span
	p.deletions = append(p.deletions, report.Record.Deletions(within)...)
	return nil
}

// passRun comes before the read's current points are given.
func (p *Pull) passRun() {
	p.finishParts(slices.IndexFunc(p.parts, func(part pulledPart) bool { return part.after.Span.Contains(p.rows.Reached()) }))
	p.parts[0].during.Saw = p.markAfter(&p.parts[0]).Saw
}

// goOn takes the next step once all that was asked for has been given.
func (p *Pull) goOn() {
	switch {
	case !p.exchanges.asked && p.themselves != nil:
		p.err = p.findExchanges()
	case !p.exchanges.asked:
		p.err = p.findBesideExchanges()
	case p.feeders != nil:
		p.err, p.feeders = p.pin(), nil
	case len(p.ahead) > 0:
		p.inquire()
	case p.run.pins.Forgone() != "":
		p.err = p.checkForgone()
	default:
		p.closed, p.ended = true, true
	}
}

func (p *Pull) finishParts(n int) {
	for _, part := range p.parts[:n] {
		p.cursor.Marks = append(p.cursor.Marks, p.markAfter(&part))
	}
	p.parts = p.parts[n:]
}

// Next moves to the next deletion or run of points. After it returns false, check Err.
func (p *Pull) Next() bool {
	for p.deletion = nil; !p.closed && p.err == nil; {
		switch {
		case len(p.deletions) > 0:
			p.deletion, p.deletions = &p.deletions[0], p.deletions[1:]
			if p.deletion = ofReadings(p.deletion); p.deletion != nil {
				return true
			}
		case p.themselves.next():
			return true
		case len(p.reads) > 0:
			p.rows, p.reads = p.run.read(read.Request{From: p.within.From, To: p.within.To, Selections: p.reads}), nil
		case p.rows != nil && p.rows.Next():
			p.passRun()
			return true
		case p.rows != nil:
			p.rows, p.err = nil, p.rows.Err()
		case len(p.scanned) > 0 && !p.isPinned():
			p.finishParts(len(p.parts))
			p.scanned, p.err = nil, p.ask(p.scanned, p.hearAgain)
		default:
			p.finishParts(len(p.parts))
			p.scanned = nil
			p.goOn()
		}
	}
	p.run.unpin()
	return false
}

// ofReadings leaves out the channels that hold exchanges, as versions before 6 store them. It returns nil if there are no others.
func ofReadings(deletion *keys.Selection) *keys.Selection {
	if span := deletion.Span; keys.HoldsExchanges(span.Start.Series) && isOneSeries(span) {
		return nil
	}
	if slices.ContainsFunc(deletion.Channels, keys.IsExchangeChannel) {
		if deletion.Channels = slices.DeleteFunc(slices.Clone(deletion.Channels), keys.IsExchangeChannel); len(deletion.Channels) == 0 {
			return nil
		}
	}
	return deletion
}

func isOneSeries(span keys.Span) bool { return span.End.Series == span.Start.Series+"\x00" }

// Deletion returns the current one, whose span is of whole series, or nil if Next has moved to points.
func (p *Pull) Deletion() *keys.Selection { return p.deletion }

// Columns returns the current points, which are valid until Next or Close.
func (p *Pull) Columns() *read.Columns {
	if p.themselves != nil {
		return &p.themselves.point
	} else if p.rows == nil {
		return new(read.Columns)
	}
	return p.rows.Columns()
}

// Err is nil if Next has returned false because all was given, or the pull was closed.
func (p *Pull) Err() error { return p.err }

// Cursor returns that of a reader who has all that Next has given so far. It is empty if the pull was invalid.
func (p *Pull) Cursor() string {
	cursor := p.cursor
	cursor.Marks = slices.Concat(p.exchanges.cursorMarks(p.ended), cursor.Marks)
	for _, part := range p.parts {
		cursor.Marks = append(cursor.Marks, part.during)
	}
	if cursor.Marks = append(cursor.Marks, p.ahead...); len(cursor.Marks) == 0 {
		return ""
	}
	return cursor.Text()
}

// Close ends the pull early. It may be repeated, and is not an error.
func (p *Pull) Close() {
	if p.closed = true; p.rows != nil {
		p.rows.Close()
	}
	p.run.unpin()
}

// Explain says what the pull has done so far.
func (p *Pull) Explain() Explanation { return p.run.explain() }
