package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"meterline/internal/caller/route"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// An answer may have copies that it did not look up itself: a total names no readings, and a sieve may lack room.
// Those were current if a second search, after the read, finds no more replaced ones than the first.
// A delete could have taken one before that. But it takes the copy before the replacement, so the empty feeder's ranges know of it by then.
// Retention steps all the time, so a step counts only if a point from before its horizon was written during the query.

const (
	// heldBytes of an answer are held back, so that it can still be read again. They are part of any query's memory.
	heldBytes = 1 << 20
	// A piece takes about pieceBytes beside its names, and a point, row or load up to rowBytes.
	pieceBytes, rowBytes = 200, 64
	// maxHeldReads bounds the reads of one answer.
	maxHeldReads = 4
)

// unsure is the ErrUnavailable of an answer that may have a reading twice, or with its replaced value.
type unsure string

const (
	errReplacedMeanwhile unsure = "readings with no feeder were sent again with one during the query"
	errDeletedMeanwhile  unsure = "a delete or the retention took readings with no feeder during the query, perhaps ones that had just been sent again with a feeder"
)

func (e unsure) Error() string {
	return fmt.Sprintf("%s: %s, so it cannot be sure of giving each once; ask again, or for fewer meters or a shorter window, or leave out the empty feeder", ErrUnavailable, string(e))
}

func (unsure) Unwrap() error { return ErrUnavailable }

// recheck is what a query knew of the empty feeder when it began to read.
type recheck struct {
	client *Client
	// request has been through the search.
	request route.Request
	since   route.Deletes
	// writes is how far the ranges of watched had come, before the copies were looked up.
	watched []keys.Span
	writes  route.Deletes
}

// watch takes the keys in which a write could put the answer in doubt. A partial answer goes on without those that are down.
func (r *recheck) watch(ctx context.Context, spans []keys.Span) error {
	r.watched = spans
	if err := r.listWrites(ctx, &r.writes, keys.MinTime+1); !r.request.Partial || !errors.Is(err, ErrUnavailable) {
		return err
	}
	return nil
}

func (r *recheck) listWrites(ctx context.Context, writes *route.Deletes, before int64) error {
	rows := r.client.readWhatIsLeft(ctx, route.Request{Spans: r.watched, From: before - 1, To: before, Digest: &digest.Spec{Kind: digest.Feeders}, Deletes: writes})
	for rows.Next() {
	}
	return rows.end()
}

// backdated reports whether a point from before a horizon may have been written since watch.
func (r *recheck) backdated(ctx context.Context, horizon int64) bool {
	writes := r.writes.Later()
	return r.watched == nil || r.listWrites(ctx, &writes, horizon) != nil || writes.Backdated
}

// begin must come before the read. Where a partial answer cannot ask, it skips the keys.
func (r *recheck) begin(ctx context.Context) error {
	r.since = route.Deletes{}
	gaps, err := r.listDeletes(ctx, &r.since, keys.EmptyFeeder)
	r.request.Skipped = append(r.request.Skipped, gaps...)
	return err
}

// deletes returns those that part of the empty feeder has had since begin.
func (r *recheck) deletes(ctx context.Context, part keys.Span) (deletes route.Deletes, gaps []route.Gap, err error) {
	deletes = r.since.Later()
	gaps, err = r.listDeletes(ctx, &deletes, part)
	return deletes, gaps, err
}

func (r *recheck) listDeletes(ctx context.Context, deletes *route.Deletes, part keys.Span) (unread []route.Gap, err error) {
	s := r.client.newReplacedSearch(&r.request, nil)
	request := s.request(unnamedKeys(&r.request, part), s.times)
	request.Without, request.Digest, request.Deletes = r.skipped(), &digest.Spec{Kind: digest.Feeders}, deletes
	rows := r.client.readWhatIsLeft(ctx, request)
	for rows.Next() {
	}
	err = s.endListing(rows)
	return s.gaps, err
}

// unnamedKeys returns those of the request's meters, if it names any, and otherwise part of the empty feeder.
func unnamedKeys(r *route.Request, part keys.Span) (spans []keys.Span) {
	if len(r.Meters) == 0 {
		return []keys.Span{part}
	}
	for _, meter := range r.Meters {
		spans = append(spans, keys.Meter("", meter))
	}
	return spans
}

func (r *recheck) skipped() (spans []keys.Span) {
	for _, gap := range r.request.Skipped {
		spans = append(spans, gap.Span)
	}
	return spans
}

// end follows the read, and is unsure if one of some feeders may have replaced a copy in part of the empty feeder.
// It adds the copies that it finds to the request's holes. The gaps are where a partial answer could not tell.
func (r *recheck) end(ctx context.Context, part keys.Span, by func(feeder string) bool) (gaps []route.Gap, err error) {
	s := r.client.newReplacedSearch(&r.request, by)
	s.known = slices.Concat(keys.Spans{keys.EmptyFeeder}.Without(part), r.request.Without, r.skipped()).Disjoint()
	if err := s.run(ctx, func() error { return nil }); err != nil {
		return nil, fmt.Errorf("looking again for readings that were sent with a feeder: %w", err)
	}
	if len(s.runs) > 0 {
		r.request.Without = append(r.request.Without, s.runs...)
		addFar(&r.request, s.replacing)
		return nil, errReplacedMeanwhile
	}
	deletes, gaps, err := r.deletes(ctx, part)
	gaps = append(gaps, s.gaps...)
	if err != nil {
		return nil, err
	}
	deletes.Others = deletes.Others || deletes.Horizon != 0 && r.backdated(ctx, deletes.Horizon)
	switch hidden, err := s.mayHaveHadCopies(ctx, &deletes); {
	case hidden:
		return nil, errDeletedMeanwhile
	case s.partial && errors.Is(err, ErrUnavailable):
		return append(gaps, unsearched(part, err)), nil
	default:
		return gaps, err
	}
}

// mayHaveHadCopies reports whether one of the deleted meters has been both on the empty feeder and on another. No delete removes their entries.
func (s *replacedSearch) mayHaveHadCopies(ctx context.Context, deletes *route.Deletes) (bool, error) {
	meters := s.meters
	if !deletes.Others {
		meters = slices.Collect(maps.Keys(deletes.Meters))
	} else if len(meters) == 0 {
		return s.anyMeterIsOnBoth(ctx)
	}
	feeders, err := s.feedersOfMeters(ctx, allTimesOf(meters))
	return err == nil && slices.ContainsFunc(meters, func(meter string) bool { return s.onBoth(feeders[meter]) }), err
}

func (s *replacedSearch) anyMeterIsOnBoth(ctx context.Context) (found bool, err error) {
	rows := s.client.readWhatIsLeft(ctx, route.Request{Spans: []keys.Span{directory}, From: keys.MinTime, To: keys.MaxTime, Digest: &digest.Spec{Kind: digest.Meters}})
	for unnamed := ""; !found && rows.Next(); {
		// An entry has its two ids the other way round, and a meter's first is that of the empty feeder.
		if meter, feeder := rows.digested().Feeder, rows.digested().Meter; feeder == "" {
			unnamed = meter
		} else {
			found = meter == unnamed && s.by(feeder)
		}
	}
	s.lost = nil
	err = s.end(rows)
	return found || len(s.lost) > 0, err
}

// heldRead is for an answer that no sieve can take. One that fits in heldBytes is given only once it is sure.
// A longer one ends with an error if it is not.
type heldRead struct {
	relay
	recheck *recheck
	tries   int
	// streaming says that some of the answer has been given.
	streaming bool
	one       [1]piece
}

func (c *Client) readHeld(ctx context.Context, recheck *recheck) *relay {
	h := &heldRead{relay: relay{client: c, ctx: ctx}, recheck: recheck}
	h.source = h
	return &h.relay
}

func (h *heldRead) fill() (batch []piece, more bool, err error) {
	request := &h.recheck.request
	if h.rows == nil {
		h.rows, h.tries = h.client.read(h.ctx, *request), h.tries+1
	}
	for held := 0; h.rows.Next(); {
		run := h.run(request.Digest)
		if h.streaming {
			return append(h.one[:0], run), true, nil
		}
		batch, held = append(batch, run.clone()), held+pieceBytes+len(run.Feeder)+len(run.Meter)+len(run.Channel)+rowBytes*run.size()
		if h.streaming = held > heldBytes; h.streaming {
			return batch, true, nil
		}
	}
	if err := h.rows.query.Err(); err != nil {
		return nil, false, err
	}
	if h.endRead(); h.tries > maxHeldReads {
		return batch, false, nil // it has skipped the empty feeder
	}
	gaps, err := h.recheck.end(h.ctx, keys.EmptyFeeder, h.unmerged)
	if _, is := errors.AsType[unsure](err); is && !h.streaming {
		return nil, true, h.again(err)
	}
	h.noteGaps(gaps)
	return batch, false, err
}

// again prepares the next try. A partial answer's last goes without the empty feeder.
func (h *heldRead) again(cause error) error {
	request := &h.recheck.request
	switch h.gaps = nil; {
	case h.tries < maxHeldReads:
		return h.recheck.begin(h.ctx)
	case request.Partial:
		request.Skipped = []route.Gap{{Span: keys.EmptyFeeder, Reason: cause.Error()}}
		return nil
	}
	return cause
}

// unmerged reports whether the read would miss that a feeder has replaced a copy. It sees that where it merges a meter's feeders.
func (h *heldRead) unmerged(feeder string) bool {
	r := &h.recheck.request
	return !merges(r) || !takesIn(r, feeder)
}

func merges(r *route.Request) bool { return len(r.Meters) > 0 || r.Digest.Group == digest.AllTogether }

// heldKeys returns where a copy could land behind its replacement, or a replacement be given beside its copy.
func heldKeys(r *route.Request) []keys.Span {
	if merges(r) {
		return unnamedKeys(r, keys.EmptyFeeder)
	}
	return append(keys.Spans(r.Spans).Within(namedFeeders), keys.EmptyFeeder)
}

func takesIn(r *route.Request, feeder string) bool {
	return keys.Spans(r.Spans).Overlaps(keys.Feeders(feeder, feeder))
}
