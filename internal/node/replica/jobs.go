package replica

import (
	"maps"
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/cluster/turns"
)

const (
	// New debts wait for the payment before them, so that many share the next, but no longer than payPatience.
	payPatience = 500 * time.Millisecond
	// A job that has failed is begun again after jobPause, and one that has not ended, or whose entry was lost, after jobLife.
	jobPause, jobLife = 100 * time.Millisecond, time.Minute
	// A survey mostly fails for want of another range's, which every upgraded range then asks for.
	surveyPause = time.Second
	// Disputes may stand for days, so a look at them is followed by a rest so many times as long.
	reviewRest = 10
	// maxRetries bounds the payments of a range that are tried again at once.
	maxRetries = 4
)

// jobs is what a leader knows of those that it has handed out.
type jobs struct {
	// payments has the debts that have been handed out, by index.
	payments map[uint64]payment
	// Before these times no new debt, and no survey, is.
	payAt, surveyAt time.Duration
	// Disputes are not looked at again before reviewAt, which depends on how long the last look took.
	surveyBegan, reviewAt time.Duration
	// trouble ends a message with why the last one failed.
	trouble string
}

type payment struct {
	running bool
	nextAt  time.Duration
}

// TakeJobs returns those that have fallen due. Each is to be run apart from the loop, and ended with EndJob.
func (h *Host) TakeJobs() (due []turns.Job) {
	due, h.jobs = h.jobs, nil
	return due
}

// HasJobs reports whether TakeJobs would return any.
func (h *Host) HasJobs() bool { return len(h.jobs) > 0 }

func (s *seat) startJobs() {
	if !s.serves() {
		return
	}
	j, record, now := &s.leader.turning.jobs, s.state.Turns, s.host.now
	start := func(debts ...uint64) {
		job := turns.Job{Range: s.rangeID, Span: s.state.Descriptor.Span, Began: s.state.Stamp(), IDs: record.Rule.IDs, Debts: debts, Unsurveyed: record.Unsurveyed}
		job.Times, job.Upgraded, job.Disputed = record.TimesToSurvey(), record.Upgraded, s.state.Spared()
		job.Owed, job.Ending = record.Owed(debts, job.Span), !record.AmendsBefore.IsZero()
		job.Amends = len(debts) > 0 && s.state.Amends(debts[0]) && !slices.ContainsFunc(debts, s.isOldDebt)
		for _, index := range debts {
			j.payments[index] = payment{true, now + jobLife}
		}
		s.host.jobs = append(s.host.jobs, job)
	}
	if (record.Upgraded || !record.Unsurveyed.Empty() || len(record.Disputed()) > 0 && now >= j.reviewAt) && now >= j.surveyAt {
		j.surveyAt, j.surveyBegan = never, now
		start()
	}
	if len(record.Debts)+len(j.payments) == 0 {
		return
	}
	unpaid, running := record.Unpaid(), 0
	maps.DeleteFunc(j.payments, func(index uint64, p payment) bool {
		if p.running && now < p.nextAt {
			running++
		}
		return !slices.Contains(unpaid, index)
	})
	var fresh []uint64
	for _, index := range unpaid {
		// One that has failed goes alone, so that a feeder which is down holds up no other's.
		if p, tried := j.payments[index]; !tried && !s.isOldDebt(index) {
			fresh = append(fresh, index)
		} else if now >= p.nextAt && (running < maxRetries || now >= p.nextAt+owingPatience) {
			running++
			start(index)
		}
	}
	if len(fresh) > 0 && (running == 0 || now >= j.payAt) {
		j.payAt = now + payPatience
		start(slices.DeleteFunc(slices.Clone(fresh), func(index uint64) bool { return s.state.Amends(index) != s.state.Amends(fresh[0]) })...)
	}
}

const never = time.Duration(1<<63 - 1)

// EndJob takes a job's outcome.
func (h *Host) EndJob(now time.Duration, job *turns.Job, change *turns.Change, err error) {
	h.now = now
	s := h.seats[job.Range]
	if s == nil || s.leader == nil {
		return
	}
	j, pause := &s.leader.turning.jobs, surveyPause
	if j.trouble = ""; err != nil {
		j.trouble, pause = ": "+err.Error(), jobPause
	} else if change != nil {
		s.proposeTurns(change)
	}
	for _, index := range job.Debts {
		j.payments[index] = payment{nextAt: now + pause}
	}
	if len(job.Debts) == 0 {
		if j.surveyAt == never { // or the job is from an earlier lead
			j.reviewAt = now + surveyPause + min(reviewRest*(now-j.surveyBegan), jobLife)
		}
		j.surveyAt = now + surveyPause
	}
	s.touch()
}

// RulesToCheck returns those of the ranges that are led here, and would show that some range lags behind what is declared.
// Version 4 did not tell the first range of points, and an accepted loss may have taken any range back.
func (h *Host) RulesToCheck() (held []turns.Rule) {
	for _, s := range h.ordered {
		if s.leader != nil && s.serves() && (s.state.HearsLast() || s.state.Descriptor.Span.Contains(firstPoint) || !s.state.Lost.Empty()) {
			held = append(held, s.state.Turns.Rule)
		}
	}
	return held
}

// LeadsRoot reports whether this machine leads the first range, and so does the jobs of the whole cluster.
func (h *Host) LeadsRoot() bool {
	s := h.seats[cluster.RootRange]
	return s != nil && s.leader != nil
}
