// Package verify checks a recorded history against the store's promises. It
// reads nothing but the record, and imports nothing of the store.
//
// It goes through the writes once, to learn every value that each key may hold,
// and through the reads twice. The first pass checks what each answer contains,
// and notes when each key was first seen. The second checks what each lacks.
package verify

import (
	"fmt"
	"io"
	"runtime"
	"sync"
	"time"

	"meterline/internal/lab/check/history"
)

// Rule names one check.
type Rule string

// The rules, each named for what breaks it.
const (
	Missing      Rule = "missing"       // a complete answer lacks a point acknowledged before it began
	Unseen       Rule = "unseen"        // a complete answer lacks a point that an earlier answer had
	OutsideGap   Rule = "outside-gap"   // a partial answer lacks such a point outside its gaps
	BadMark      Rule = "bad-mark"      // a partial answer was not asked for, or does not name its gaps
	Invented     Rule = "invented"      // a point was never written, or not selected
	RefusedSeen  Rule = "refused-seen"  // a point comes only from refused writes
	Disorder     Rule = "disorder"      // an answer is not sorted
	Duplicate    Rule = "duplicate"     // an answer has a point twice
	Stale        Rule = "stale"         // a corrected key is not linearizable
	WrongSummary Rule = "wrong-summary" // no set of points that the answer could have seen has that summary
	WrongTotal   Rule = "wrong-total"   // likewise for a total or an increase
	WrongBill    Rule = "wrong-bill"    // in a billing run, a row's sum, count or coverage is not what the readings and exchanges give
	WrongMark    Rule = "wrong-mark"    // such a row is estimated though it needs no guess, or the other way round
	Misfiled     Rule = "misfiled"      // in a billing run, an answer has a reading as it was never stored while the query ran
	Garbled      Rule = "garbled"       // an HTTP answer ended as a whole one does, and could not be read
	Resurrected  Rule = "resurrected"   // an answer has a value that an acknowledged delete or retention had removed
	ExpiredEarly Rule = "expired-early" // a write was refused for an age that no retention reached
	MinorityAck  Rule = "minority-ack"  // a write was acknowledged where no majority could be reached
	NoService    Rule = "no-service"    // a call failed though its ranges had at most two seats down
	Unhealthy    Rule = "unhealthy"     // a node died by itself, or the cluster did not heal
	Inconclusive Rule = "inconclusive"  // the record proves too little to pass
)

// The allowances of the service rule.
const (
	// Failover is how long after a fault begins calls may fail.
	Failover = 5 * time.Second
	// Recovery is how long after its fault is undone a node still counts as down.
	Recovery = 15 * time.Second
	// Relief is how long after an overload calls may still fail.
	Relief = 2 * time.Second
)

type checker struct {
	report   *Report
	timeline *timeline
	model    *model
	expiries []*removal
	tooOld   []oldWrite
	finish   finish
}

// Check returns the verdict on a history, and lists each violation as it is found.
// An error means that the record could not be read.
func Check(h *history.History, listing io.Writer) (*Report, error) {
	c := &checker{report: newReport(listing), model: newModel(), finish: finishOf(h)}
	var err error
	if c.timeline, err = newTimeline(h); err != nil {
		return nil, err
	}
	c.report.describeFaults(h)
	if h.Billing != "" {
		return c.report, c.checkBilling(h)
	}

	if err := h.Writes(c.checkWrite); err != nil {
		return nil, err
	}
	c.model.index()
	c.addErasures(h)
	c.checkAges()
	checkCall := func(r *history.Read) { c.checkCall(r, func() []interval { return c.readNeeds(r) }) }
	if err := eachRead(h, checkCall, c.checkContents); err != nil {
		return nil, err
	}
	if err := eachRead(h, func(*history.Read) {}, c.checkCompleteness); err != nil {
		return nil, err
	}
	c.checkCorrections()
	c.checkEvidence()
	return c.report, nil
}

// eachRead gives every read to inTurn, one at a time, and then to atOnce on any core.
func eachRead(h *history.History, inTurn, atOnce func(*history.Read)) error {
	const batchReads = 64
	var workers sync.WaitGroup
	batches := make(chan []*history.Read, runtime.GOMAXPROCS(0))
	for range cap(batches) {
		workers.Go(func() {
			for batch := range batches {
				for _, r := range batch {
					atOnce(r)
				}
			}
		})
	}
	var batch []*history.Read
	err := h.Reads(func(r *history.Read) {
		inTurn(r)
		if batch = append(batch, r); len(batch) == batchReads {
			batches <- batch
			batch = nil
		}
	})
	batches <- batch
	close(batches)
	workers.Wait()
	return err
}

func (c *checker) checkWrite(w *history.Write) {
	c.model.add(w)
	c.report.Writes.count(w.Call, w.Runs)
	c.checkService(&c.report.Writes, w.Call, w.Outcome == history.Acknowledged || w.TooOld, func() []interval { return c.writeNeeds(w) })
	if c.checkMinority(w); w.TooOld {
		c.noteTooOld(w)
	}
}

// checkEvidence fails a record that would pass only because it shows nothing.
func (c *checker) checkEvidence() {
	r := c.report
	r.requireOwedCalls()
	for s, k := range c.model.keys() {
		// A write of unknown outcome may first be seen by the very last read.
		if !k.audited && (k.acknowledgedBefore(never) || k.due <= c.timeline.calm) {
			r.violate(Inconclusive, 0, "%s was not read back after the last fault", describe(s.Series, k.time))
			return
		}
	}
}

func describe(s history.Series, time int64) string { return fmt.Sprintf("%s at %d", s, time) }
