package sim

import (
	"io"
	"time"

	"meterline/internal/caller/read"
	"meterline/internal/caller/settle"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
)

// pollers are joiners who send whole polls of a fleet, whose meters lose their feeder one after another.
type pollers struct {
	*joiners
	// leaves has each meter's first slot with no feeder.
	leaves []int
	// returns says that some go back to a feeder, which leaves few rows settled.
	returns bool
}

const polledMeters, pollGap = 16, 700 * time.Millisecond

// RunPolling is Run with pollers beside the other clients. In most runs a range has room for only a few rows of turns.
func RunPolling(seed uint64, trace io.Writer) (Counts, error) {
	return play(seed, trace, func(w *world) {
		w.shape.tuning.RowBytes = pick(w, 150, 150, 400, 0)
		w.scaleIndexLife()
		w.found()
		p := pollers{joiners: w.newJoiners(pick(w, declared.IDsUndeclared, declared.IDsUnique)), returns: w.chance(0.3)}
		p.leaveCopies()
		w.after(w.upTo(2*time.Second), func() { w.holdsUpJobs = nil })
		for range polledMeters {
			p.leaves = append(p.leaves, p.slot()+4+pick(w, 0, w.rand.IntN(12)))
		}
		for _, c := range p.clients {
			p.work(c)
		}
		w.storm()
		w.heal()
		w.runFor(5 * time.Second)
		p.finish()
	})
}

func (p *pollers) slot() int { return int(p.w.now / pollGap) }

func (p *pollers) work(c *client) {
	w := p.w
	w.after(c.upTo(300*time.Millisecond), func() {
		if p.stopped {
			return
		}
		next, meter := func(error) { p.work(c) }, c.rand.IntN(polledMeters)
		c.restartIfStranded()
		switch draw := c.rand.IntN(20); {
		// A meter that is corrected before it leaves would have a row of its own.
		case draw < 6 || draw < 16 && p.slot() <= p.leaves[meter]:
			p.writeUnwarily(c, p.poll(c.chance(0.5)), next)
		case draw < 15 || draw == 15 && !p.returns:
			p.writeUnwarily(c, []point{p.point("", meter, p.leaves[meter]-pick(c, 0, 1, 1, 2))}, next)
		case draw == 15:
			p.write(c, []point{p.point(pick(c, "20", "30"), meter, p.slot()-c.rand.IntN(3))}, next)
		case draw == 16:
			p.deleteAsAdmin(c, p.point("20", 0, 0), next)
		default:
			p.read(c, pick(c, allJoined(), read.Request{Meters: []string{p.point("", meter, 0).Meter}}), next)
		}
	})
}

// poll returns the present readings of the meters that still have their feeder, or else of the others. One more meter never changes.
func (p *pollers) poll(named bool) []point {
	feeder, steady := "", polledMeters
	if named {
		feeder, steady = "20", polledMeters+1
	}
	points := []point{p.point(feeder, steady, p.slot())}
	for meter, leaves := range p.leaves {
		if p.slot() < leaves == named {
			points = append(points, p.point(feeder, meter, p.slot()))
		}
	}
	return points
}

// writeUnwarily takes the meters for ones that never had a feeder, as a client may who has looked up only a sample of a large batch.
func (j *joiners) writeUnwarily(c *client, points []point, then func(error)) {
	var sample batch.Builder
	for _, p := range points {
		sample.Add([]byte(p.Key()), p.time, 0)
	}
	_, err := settle.Place(&sample, findsLoners{}, &j.loners)
	j.w.complain(err)
	j.write(c, points, then)
}

type findsLoners struct{}

func (findsLoners) Holders([]settle.Reading, bool) (settle.Holders, error) {
	return settle.Holders{Alone: true}, nil
}

// deleteAsAdmin does what package admin does.
func (j *joiners) deleteAsAdmin(c *client, p point, then func(error)) {
	request := deleteOfMeter(p)
	var err error
	c.runErrand(time.Minute, func(cluster settle.Cluster) { err = settle.MayDelete(cluster, cluster, &request) }, func() {
		if err != nil {
			then(err)
		} else {
			j.deleteBy(c, p, request, then)
		}
	})
}
