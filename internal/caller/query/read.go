package query

import (
	"context"
	"slices"

	"meterline/internal/caller/pin"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/scan"
	"meterline/internal/points/declared"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// run is what the reads of one answer share. Each is made through it, and so is counted.
type run struct {
	host Host
	ctx  context.Context
	// outages, if set, has its partial reads wait only once for each range that is down.
	outages scan.Outages
	// deletions, if set, is shown their frames. passes, if set, is told what a search finds.
	deletions *scan.DeletionWatch
	passes    *passes
	// pins, if set, are what its reads of points go by. lent says that they are those of the answer that it goes into.
	pins *pin.Set
	lent bool
	// soughtCharged is the memory that has been taken for one search's meters, and serves the next too.
	soughtCharged int
	// total, if set, is the answer's digest. All its reads go by the bounds of that.
	total *digest.Spec
	// open are the reads that are under way, and ended is what all others took.
	open  []*Reader
	ended route.Trace
	// unread are the keys that those could not reach, and that the answer has yet to heed.
	unread []scan.Gap
	// whole, if set, is the request of the answer by attributes that this one goes into. All of those share its declarations, its present and their outages.
	whole *read.Request
	// facts are the declarations that a total goes by.
	facts declared.Facts
	// place, if set, is the answer's at a gate.
	place *route.Whole
	// shared is what it took to read the declarations, for this query and any that began with it.
	shared Explanation
}

// Reader is a read.Query that waits for its answer, and is for one goroutine at a time.
type Reader struct {
	*read.Query
	run *run
	// buckets is set for summaries and totals.
	buckets *Buckets
	// driver is nil once the read has ended.
	driver Driver
	runs   uint8
	// passes, if set, are pins of which no read will need the keys that this one has passed.
	passes *pin.Set
	passed keys.Key
}

// Read starts one read, and is for those who work on points as they are stored. Close it, or read it to the end.
func Read(ctx context.Context, host Host, request read.Request) *Reader {
	return (&run{host: host, ctx: ctx}).read(request)
}

// ReadWhatIsLeft is Read for what a write depends on. It passes over marks of loss, since
// those are lifted only once the lost data has been written again. Call End in place of Close.
func ReadWhatIsLeft(ctx context.Context, host Host, request read.Request) *Reader {
	return (&run{host: host, ctx: ctx}).readWhatIsLeft(request)
}

func (r *run) readWhatIsLeft(request read.Request) *Reader {
	request.Partial = true
	return r.read(request)
}

func (r *run) read(request read.Request) *Reader {
	rows := &Reader{run: r, driver: r.host.Drive(r.ctx)}
	rows.Query, r.open = r.host.Router().Query(rows.driver, r.complete(request, rows.driver)), append(r.open, rows)
	if request.Digest != nil && request.Digest.Kind.Buckets() {
		rows.buckets = NewBuckets(rows.Query, &request)
	}
	// A query that has its place must use it, though its caller may be slow to read.
	for rows.driver.Advance(rows.Query); !rows.Begun(); {
		rows.driver.Advance(rows.Query)
	}
	return rows
}

func (r *run) complete(request read.Request, d Driver) read.Request {
	request.Vast, request.Interrupted, request.Outages, request.Deletions = d.Vast(), r.ctx.Err, r.outages, r.deletions
	request.Digest, request.Whole = request.Digest.WithBoundsOf(r.total), r.place
	request.Pins, request.UnnamedFirst = r.pins, request.UnnamedFirst || r.passes != nil && r.pins == nil
	return request
}

// enter waits for a place for all the reads of an answer.
func (r *run) enter(request *read.Request) error {
	d := r.host.Drive(r.ctx)
	defer d.End()
	r.place = r.host.Router().Whole(d, request)
	for r.place.Step(r.host.Now()); !r.place.Done(); {
		d.Advance(r.place)
	}
	return r.place.Err()
}

// leave may be repeated. Later reads keep the answer's age.
func (r *run) leave() {
	if r.place != nil {
		r.place.Leave(r.host.Now())
	}
}

// Read implements settle.Reader.
func (r *run) Read(request read.Request, each func(*read.Query) bool) *read.Query {
	return r.read(request).Each(each)
}

func (r *run) explain() (e Explanation) {
	e.Add(r.shared)
	e.Add(explain(r.ended))
	for _, rows := range r.open {
		e.Add(rows.Explain())
	}
	return e
}

// Next moves to the next run. After it returns false, check Err.
func (r *Reader) Next() bool { return r.await() == nextRun }

// news is what a read has waited for.
type news uint8

const (
	nextRun news = iota
	steppedFrames
	theEnd
)

func (r *Reader) await() news {
	if r.driver == nil {
		return theEnd
	}
	// Much of the answer may have arrived already, and must not delay an interruption.
	if err := r.driver.Stopped(); err != nil {
		r.Fail(err)
	}
	// A run is too little work to be worth a look at the clock.
	if r.runs++; r.runs%16 == 0 {
		r.driver.Yield()
	}
	for !r.poll() {
		if r.Done() {
			r.Close()
			return theEnd
		}
		if r.HasStepped() {
			return steppedFrames
		}
		r.driver.Advance(r.Query)
	}
	return nextRun
}

func (r *Reader) poll() (more bool) {
	if r.buckets != nil {
		more = r.buckets.Next()
	} else {
		more = r.Query.Next()
	}
	if r.passes != nil && r.passed != r.Opened().End {
		r.passed = r.Opened().End
		r.passes.Pass(r.passed)
	}
	return more
}

// Digested returns the current run of a digest, whose rows are valid until Next.
func (r *Reader) Digested() *read.Digested {
	if r.buckets != nil {
		return r.buckets.Digested()
	}
	return r.Query.Digested()
}

// Each calls each for every run until that returns false, and returns the closed query.
func (r *Reader) Each(each func(*read.Query) (goOn bool)) *read.Query {
	defer r.Close()
	for r.Next() {
		if !each(r.Query) {
			break
		}
	}
	return r.Query
}

// Err is a *PartialError if the read has gaps, and has not failed.
func (r *Reader) Err() error {
	gaps, err := r.Outcome()
	return outcomeOf(err, gaps)
}

func outcomeOf(err error, gaps []scan.Gap) error {
	if err == nil && len(gaps) > 0 {
		return NewPartialError(gaps)
	}
	return err
}

// Drain receives the rest, drops it, and returns Err.
func (r *Reader) Drain() error {
	r.Query.Drain()
	for r.Next() {
	}
	return r.Err()
}

// Close ends the read early. It may be repeated, and is not an error.
func (r *Reader) Close() {
	if r.driver == nil {
		return
	}
	r.Query.Close(nil)
	r.driver.End()
	r.run.ended.Add(r.Trace())
	r.run.noteUnread(r.Gaps())
	r.driver, r.run.open = nil, slices.DeleteFunc(r.run.open, func(open *Reader) bool { return open == r })
}

// End closes a read of what is left, and fails unless every range was read.
func (r *Reader) End() error {
	r.Close()
	_, err := LossOnly(r.Err())
	return err
}

// Explain says what the read has done so far.
func (r *Reader) Explain() Explanation { return explain(r.Trace()) }
