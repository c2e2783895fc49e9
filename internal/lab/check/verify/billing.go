package verify

import (
	"cmp"
	"slices"
	"time"

	"meterline/internal/lab/check/history"
)

// billing checks a billing run, in which a reading is one thing on all its feeders.
type billing struct {
	*checker
	ids    history.IDs
	ledger ledger
	// refilings are the calls that changed some reading's feeders.
	refilings []history.Call
	audited   bool
}

// change is a call that changes the ledger. apply returns how many readings it refiles.
type change struct {
	history.Call
	apply func() int
}

// anyKey is what the calls of a billing run need, since most reach the settings, the directory and several feeders.
func anyKey() []interval { return []interval{{place{space: beforeAll}, place{space: afterAll}}} }

func (c *checker) checkBilling(h *history.History) error {
	c.report.Billing = new(BillingTally)
	b := &billing{checker: c, ids: h.Billing, ledger: ledger{}}
	changes, err := b.listChanges(h)
	if err != nil {
		return err
	}
	slices.SortFunc(changes, func(a, b change) int { return cmp.Compare(a.Start, b.Start) })
	var settled time.Duration
	for _, change := range changes {
		c.checkService(&c.report.Writes, change.Call, change.Outcome == history.Acknowledged, anyKey)
		if settled = max(settled, change.End); change.Outcome == history.Refused {
			continue
		}
		if refiled := change.apply(); refiled > 0 {
			b.refilings = append(b.refilings, change.Call)
			c.report.Billing.Refilings += refiled
		}
	}
	b.ledger.index()
	err = h.Reads(func(r *history.Read) {
		b.checkRead(r)
		b.audited = b.audited || r.Query.All && r.Query.Channel == "" && r.Outcome == history.Complete && r.Start > max(settled, c.timeline.calm)
	})
	if c.report.requireOwedCalls(); !b.audited {
		c.report.violate(Inconclusive, 0, "the readings were not read back after the last fault")
	}
	return err
}

func (b *billing) listChanges(h *history.History) (changes []change, err error) {
	tally := b.report.Billing
	add := func(call history.Call, runs []history.Run, acknowledged *int, apply func() int) {
		b.report.Writes.count(call, runs)
		if changes = append(changes, change{call, apply}); call.Outcome == history.Acknowledged {
			*acknowledged++
		}
	}
	for _, e := range h.Erasures {
		add(e.Call, nil, &tally.Deletes, func() int { return b.ledger.erase(&e) })
	}
	for _, e := range h.Exchanges {
		count := &tally.Exchanges
		if e.Withdraw {
			count = &tally.Withdrawals
		}
		add(e.Call, nil, count, func() int { b.ledger.exchange(&e); return 0 })
	}
	err = h.Writes(func(w *history.Write) {
		b.checkMinority(w)
		add(w.Call, w.Runs, new(int), func() (refiled int) {
			for _, run := range w.Runs {
				refiled += b.ledger.write(w.Call, run)
			}
			return refiled
		})
	})
	return changes, err
}

func (b *billing) checkRead(r *history.Read) {
	owed := b.checkCall(r, anyKey)
	if b.checkOrder(r); r.Outcome != history.Complete {
		b.parseGaps(r)
		return
	}
	if tally := b.report.Billing; r.Query.All {
		tally.Whole++
		if slices.ContainsFunc(b.refilings, func(c history.Call) bool { return c.Start < r.End && r.Start < c.End }) {
			tally.WholeBesideRefiling++
		}
	}
	switch {
	case !r.Query.Integrates():
		b.checkFilings(r)
	case !owed && len(r.Summaries) > 0 && !slices.ContainsFunc(r.Summaries, func(row history.Summary) bool { return row.Estimated == 0 }):
		b.report.Billing.AllEstimated++ // as when the declarations cannot be read
	default:
		b.checkBills(r)
	}
}

// checkFilings requires each reading of a raw answer to be under the feeders that it had at some moment of the query.
func (b *billing) checkFilings(r *history.Read) {
	type readingName struct {
		accountName
		time int64
	}
	given := map[readingName][]string{}
	for _, run := range r.Runs {
		a := b.ledger.account(run.Series)
		for i, t := range run.Times {
			may := a.readings[t].during(r.Call)
			if !slices.Contains(a.feeders, run.Feeder) || !slices.ContainsFunc(may, func(f filing) bool { return len(f.feeders) > 0 && f.value == run.Values[i] }) {
				b.report.violate(Misfiled, r.ID, "read %s returned %s = %v, where it was %v", r.Call, describe(run.Series, t), run.Values[i], may)
			} else if !selects(r.Query, run.Series) || t < r.Query.From || t >= r.Query.To {
				b.report.violate(Invented, r.ID, "read %s returned %s, which it did not ask for", r.Call, describe(run.Series, t))
			}
			name := readingName{a.accountName, t}
			given[name] = append(given[name], run.Feeder)
		}
	}
	for _, a := range b.ledger.selected(r.Query) {
		for _, t := range a.times {
			if t < r.Query.From || t >= r.Query.To {
				continue
			}
			b.report.Billing.Readings++
			got, may := given[readingName{a.accountName, t}], a.readings[t].during(r.Call)
			if !slices.ContainsFunc(may, func(f filing) bool { return shows(r.Query, f, got) }) {
				b.report.violate(Misfiled, r.ID, "read %s has meter %s's %s at %d under the feeders %q, where it was %v", r.Call, a.meter, a.channel, t, got, may)
			}
		}
	}
}

// shows reports whether a query would give a reading under just these feeders.
func shows(q history.Query, f filing, got []string) bool {
	switch {
	case q.All:
		return slices.Equal(got, f.feeders)
	case len(q.Meters) == 0:
		return slices.Contains(f.feeders, q.FirstFeeder) == (len(got) > 0)
	case len(got) == 0:
		return len(f.feeders) == 0
	}
	return len(got) == 1 && slices.Contains(f.feeders, got[0])
}
