// Package readcheck tells a keeper when it is up to date, with no leader, lease or clock.
//
// After a read arrives, the keeper asks other seats where their logs end. Any majority
// includes a seat that acknowledged each committed entry, so the log that ends at the
// greatest answer (term first) has all that was committed when the read arrived. That
// answer is the round's target. The read may go once the keeper has applied that far or,
// if it holds that log, as far as the last entry that could change what the read sees.
//
// A round belongs to one descriptor. If that changes, the majority may have meant
// nothing, and the reads start again. Time only decides when to ask, and whom.
package readcheck

import (
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// maxAsking bounds a seat's unanswered rounds. With only one, a read would first wait out the round before its own.
const maxAsking = 4

// Seat is what the checks need of the seat that makes them.
type Seat interface {
	// Descriptor returns the applied one.
	Descriptor() *cluster.Descriptor
	// Answer returns what this seat would say to Ask.
	Answer() Answer
	Ask(other cluster.Seat, nonce uint64)
	// Readable returns the entry through which the store is complete, unless no read may go for now.
	Readable() (through cluster.Position, ok bool)
	// Term returns that of an entry in the log.
	Term(index uint64) (term uint64, held bool)
	// Points returns an entry's batches, if they are at hand and it does nothing else that a scan could notice.
	Points(index uint64) (batches []batch.Batch, plain bool)
	// Chase looks for word of a commit that is late.
	Chase()
}

// Read is one that waits for its check.
type Read struct {
	// Selection, unless nil, has all the points that its answer depends on.
	Selection *keys.Selection
	// Elsewhere means that its sender would rather ask another keeper than wait for a slow disk.
	Elsewhere bool
	// Patient means that its sender has no other keeper left to try.
	Patient bool
	// OfState means that it reads no point, and so need not wait until the seat is Readable.
	OfState bool
	Arrived time.Duration
	// Done is called once, with no fault if the check has passed.
	Done func(protocol.Fault)

	// awaits is set once its round has a target.
	awaits cluster.Position
}

// Checks is the reads that wait at one seat.
type Checks struct {
	seat Seat
	wave *Wave
	// queued arrived after the latest round began, and share the next.
	queued []Read
	// Rounds are in the order of their beginning. Those that are decided wait for the log.
	asking, decided []*round
	pending         pending
	count           int
	// inLine means that the seat waits for the next wave.
	inLine bool
	// chaseAt is when to chase the log ahead of the next tick, or zero.
	chaseAt time.Duration
}

// New returns the checks of a seat on the machine that has the given wave.
func New(seat Seat, wave *Wave) *Checks { return &Checks{seat: seat, wave: wave} }

// Waiting counts the reads.
func (c *Checks) Waiting() int { return c.count }

// AwaitLog reports whether any read has its answers, and waits for entries.
func (c *Checks) AwaitLog() bool { return len(c.decided) > 0 }

// Add queues a read. Advance must follow.
func (c *Checks) Add(read Read) {
	c.count++
	c.queued = append(c.queued, read)
}

// Answered takes another seat's answer. Advance must follow.
func (c *Checks) Answered(now time.Duration, nonce uint64, answer Answer) {
	named := func(r *round) bool { return r.nonce == nonce }
	if at := slices.IndexFunc(c.decided, named); at >= 0 {
		c.decided[at].take(c.seat.Descriptor(), answer)
	} else if at := slices.IndexFunc(c.asking, named); at >= 0 && c.asking[at].take(c.seat.Descriptor(), answer) {
		c.wave.usual.Observe(now - c.asking[at].began)
		c.conclude(at)
	}
}

// conclude ends the asking of a round that has its target. It was asked after the reads of all earlier rounds had arrived, so it serves them too.
func (c *Checks) conclude(at int) {
	r := c.asking[at]
	for _, earlier := range c.asking[:at] {
		r.reads, earlier.reads, earlier.over = append(r.reads, earlier.reads...), nil, true
	}
	for i := range r.reads {
		r.reads[i].awaits = r.target
	}
	r.over = true
	c.asking, c.decided = slices.Delete(c.asking, 0, at+1), append(c.decided, r)
}

// Advance lets go the reads that may, and puts the seat in line for a wave if others need a round.
func (c *Checks) Advance(now time.Duration) {
	if c.count == 0 {
		return
	}
	generation := c.seat.Descriptor().Generation()
	c.dropRounds(func(r *round) {
		if r.generation != generation {
			c.queued, r.reads = append(c.queued, r.reads...), nil
		}
	})
	if len(c.decided) > 0 {
		c.release()
		c.wave.watch(now, c)
	}
	if len(c.queued) > 0 && len(c.asking) < maxAsking && !c.inLine {
		c.inLine, c.wave.next = true, append(c.wave.next, c)
	}
}

func (c *Checks) release() {
	through, ok := c.seat.Readable()
	if !ok {
		c.dropRounds(func(r *round) {
			c.end(&r.reads, protocol.Fault{}, func(read *Read) bool { return read.OfState && r.over && !through.Less(r.target) })
		})
		return
	}
	c.decided = slices.DeleteFunc(c.decided, func(r *round) bool {
		if through.Less(r.target) && r.sifted != r.target {
			c.pending.sift(c.seat, through, r)
		}
		c.end(&r.reads, protocol.Fault{}, func(read *Read) bool { return !through.Less(read.awaits) || !through.Less(r.target) })
		return len(r.reads) == 0
	})
}

// Tick asks again where answers or entries are late.
func (c *Checks) Tick(now time.Duration) {
	if c.pending = nil; c.count == 0 {
		return
	}
	if len(c.asking) > 0 && now-c.asking[0].began >= c.wave.chaseAfter() {
		c.askAll(c.asking[len(c.asking)-1])
	}
	c.chase(now)
}

// chase looks for a way past an entry that has kept reads waiting.
func (c *Checks) chase(now time.Duration) {
	if len(c.decided) > 0 && now-c.decided[0].began >= c.wave.chaseAfter()/2 {
		for _, r := range c.decided {
			c.askAll(r)
		}
		c.seat.Chase()
	}
}

func (c *Checks) askAll(r *round) {
	for _, other := range c.seat.Descriptor().Seats {
		if r.lacks(other) {
			c.seat.Ask(other, r.nonce)
		}
	}
}

// Fail ends the reads that arrived no later than cutoff. Advance must follow.
func (c *Checks) Fail(fault protocol.Fault, cutoff time.Duration) {
	c.FailApart(fault, cutoff, cutoff)
}

// FailApart is Fail with an earlier cutoff for the reads that are Patient.
func (c *Checks) FailApart(fault protocol.Fault, cutoff, patientCutoff time.Duration) {
	expired := func(read *Read) bool { return read.Arrived <= patientCutoff || read.Arrived <= cutoff && !read.Patient }
	c.end(&c.queued, fault, expired)
	c.dropRounds(func(r *round) { c.end(&r.reads, fault, expired) })
}

// Foresee returns the entry that a read would await if its round's target were last.
func (c *Checks) Foresee(read Read, applied, last cluster.Position) cluster.Position {
	read.awaits = last
	r := round{target: last, reads: []Read{read}}
	c.pending.sift(c.seat, applied, &r)
	return r.reads[0].awaits
}

// Divert ends the reads that can go elsewhere, and wait for an entry after synced.
func (c *Checks) Divert(fault protocol.Fault, synced cluster.Position) {
	c.dropRounds(func(r *round) {
		c.end(&r.reads, fault, func(read *Read) bool { return read.Elsewhere && synced.Less(read.awaits) })
	})
}

func (c *Checks) end(reads *[]Read, fault protocol.Fault, ends func(*Read) bool) {
	kept := (*reads)[:0]
	for i := range *reads {
		if read := &(*reads)[i]; ends(read) {
			c.count--
			read.Done(fault)
		} else {
			kept = append(kept, *read)
		}
	}
	clear((*reads)[len(kept):])
	*reads = kept
}

// dropRounds drops those that are left with no read by thin.
func (c *Checks) dropRounds(thin func(*round)) {
	emptied := func(r *round) bool {
		if thin(r); len(r.reads) == 0 {
			r.over = true
		}
		return len(r.reads) == 0
	}
	c.decided, c.asking = slices.DeleteFunc(c.decided, emptied), slices.DeleteFunc(c.asking, emptied)
}
