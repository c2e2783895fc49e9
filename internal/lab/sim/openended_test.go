package sim

import (
	"cmp"
	"context"
	"fmt"
	"testing"
	"time"

	"meterline/internal/caller"
	"meterline/internal/caller/query"
	"meterline/internal/caller/route"
	"meterline/internal/caller/settle"
	"meterline/internal/caller/write"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/wire/protocol"
)

// busyHost has something happen before each of a query's reads.
type busyHost struct {
	*analyst
	meanwhile func()
}

func (h busyHost) Drive(ctx context.Context) query.Driver {
	h.meanwhile()
	return h.analyst.Drive(ctx)
}

// mover writes and deletes the readings of a meter that is on feeders 20 and 30.
type mover struct {
	*analyst
	failure error
}

func (m *mover) write(feeder string, times ...int64) {
	var points batch.Builder
	for _, at := range times {
		points.Add(keys.AppendSeries(nil, feeder, "moved", loadChannel), at, 1)
	}
	m.failure = cmp.Or(m.failure, m.errand.Write(&points, func(*write.Write) {}, passChecks))
}

func (m *mover) deleteBefore(to int64, spans ...keys.Span) {
	m.errand.Erase(func(r *caller.Caller, net route.Network, patience time.Duration) *write.Erase {
		return r.Erase(net, protocol.EraseRequest{Spans: spans, From: keys.MinTime, To: to}, patience)
	})
}

// readBeside returns how a query of both feeders ends, with something before each of its reads.
func readBeside(t *testing.T, first, meanwhile func(*mover)) (ending error) {
	t.Parallel()
	_, err := play(1, nil, func(w *world) {
		w.stage(calm)
		m, ended := &mover{analyst: &analyst{w: w, client: w.newClient()}}, false
		m.runErrand(time.Minute, func(c settle.Cluster) {
			m.errand = c.(*errand)
			first(m)
			answer := query.Run(context.Background(), busyHost{m.analyst, func() { meanwhile(m) }},
				&plan.Plan{Select: plan.Select{Feeders: []plan.FeederSpan{{First: "20", Last: "30"}}, To: keys.MaxTime}})
			for answer.Next() {
				continue
			}
			ending = answer.Err()
		}, func() { ended = true })
		w.until("the query has ended", func() bool { return ended })
		w.complain(m.failure)
	})
	must(t, err)
	return ending
}

// readBesideDeletes has deletes with no end, while the meter reports on the feeder that it has moved to. No reading is ever under both.
func readBesideDeletes(t *testing.T, deleted ...keys.Span) {
	must(t, readBeside(t, func(m *mover) { m.write("20", int64(m.w.now)) }, func(m *mover) {
		m.deleteBefore(keys.MaxTime, deleted...)
		m.write("30", int64(m.w.now))
	}))
}

func TestAnOpenEndedDeleteOfAMovedMeterIsNoRefiling(t *testing.T) {
	readBesideDeletes(t, keys.Meter("20", "moved"))
}

// Their ids are long, so the record of changes blurs them into one of the whole feeder.
func TestManyDeletesOfOtherMetersAreNoRefiling(t *testing.T) {
	var others []keys.Span
	for meter := range protocol.MaxEraseSpans {
		others = append(others, keys.Meter("20", fmt.Sprintf("m%0120d", meter)))
	}
	readBesideDeletes(t, others...)
}

// Each delete takes hundreds of readings. One of them has been under the other feeder all along, and two others come there, just beside it.
func TestADeleteIsNoRefilingUnlessItsVeryReadingsAreWrittenMeanwhile(t *testing.T) {
	const stretch, stretches = 3000, 50
	var from int64
	must(t, readBeside(t, func(m *mover) {
		for feeder, step := range []int64{10, stretch} {
			var times []int64
			for at := int64(10); at < stretches*stretch; at += step {
				times = append(times, at)
			}
			m.write([]string{"20", "30"}[feeder], times...)
		}
	}, func(m *mover) {
		m.write("30", from+9, from+11)
		from += stretch
		m.deleteBefore(from, keys.Meter("20", "moved"))
	}))
}

// A keeper lumps the readings on both sides of the gap.
func TestABacklogInAGapOfADeletedHistoryIsNoRefiling(t *testing.T) {
	const stretch = 1000
	var from int64
	timesFrom := func(first, count int64) (times []int64) {
		for i := range count {
			times = append(times, from+first+i)
		}
		return times
	}
	must(t, readBeside(t, func(*mover) {}, func(m *mover) {
		m.write("20", append(timesFrom(0, 151), timesFrom(800, 156)...)...)
		m.write("30", timesFrom(300, 100)...)
		from += stretch
		m.deleteBefore(from, keys.Meter("20", "moved"))
	}))
}

// The reading is under both feeders at once, and never on neither, so any answer would be right.
func TestAFreshCopyThatIsDeletedIsNoRefiling(t *testing.T) {
	must(t, readBeside(t, func(*mover) {}, func(m *mover) {
		at := int64(m.w.now)
		m.write("30", at)
		m.write("20", at)
		m.deleteBefore(keys.MaxTime, keys.Meter("20", "moved"))
	}))
}

// Only pins can serve such a query.
func TestAQueryIsServedBesideRefilingsWithNoEnd(t *testing.T) {
	var times []int64
	for at := range int64(200) {
		times = append(times, at+1)
	}
	for name, first := range map[string]func(*mover){
		"it is still there":    func(m *mover) { m.write("20", times...) },
		"it has left a feeder": func(m *mover) { m.write("25", times...); m.deleteBefore(keys.MaxTime, keys.Meter("25", "moved")) },
	} {
		t.Run(name, func(t *testing.T) {
			var at int64
			must(t, readBeside(t, first, func(m *mover) {
				at++
				m.write("20", at)
				m.write("30", at)
				m.deleteBefore(at+1, keys.Meter("20", "moved"))
			}))
		})
	}
}
