package sim

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"strconv"
	"time"

	"meterline/internal/caller/query"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/settle"
	"meterline/internal/caller/write"
	"meterline/internal/cluster/turns"
	"meterline/internal/node/replica"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/wire/protocol"
)

// joiners write, delete and read the same few readings under several feeders and under none, all at once.
type joiners struct {
	w       *world
	clients []*client
	book    readingBook
	loners  settle.Loners
	// surveyed means that the empty feeder has been read, so that no delete can uncover a copy from before the run.
	surveyed, stopped bool
}

var joinedFeeders = []string{"", "20", "30"}

const joinedMeters = 3

// RunJoining is Run with joiners beside the other clients. Ids are unique in half of the runs. The cluster begins with replaced copies to be rid of.
func RunJoining(seed uint64, trace io.Writer) (Counts, error) {
	return play(seed, trace, func(w *world) { joining(w, seed) })
}

// holdUpPayers leaves debts open for long enough that queries meet them.
func holdUpPayers(w *world) {
	w.note("slow payers")
	w.briefly(w.upTo(2*time.Second), func(on bool) {
		if w.holdsUpJobs = nil; on {
			w.holdsUpJobs = func(call *route.Call) bool { return call.Method == protocol.MethodTicket }
		}
	})
}

func joining(w *world, seed uint64) {
	for range 1 + len(w.shape.faults)/4 {
		w.shape.faults = append(w.shape.faults, holdUpPayers)
	}
	w.scaleIndexLife()
	w.found()
	j := w.newJoiners([]declared.IDs{declared.IDsUndeclared, declared.IDsUnique}[seed/2%2])
	j.leaveCopies()
	w.after(w.upTo(2*time.Second), func() { w.holdsUpJobs = nil })
	for _, c := range j.clients {
		j.work(c)
	}
	w.storm()
	w.heal()
	w.runFor(5 * time.Second)
	j.finish()
}

func (w *world) newJoiners(ids declared.IDs) *joiners {
	j := &joiners{w: w, book: readingBook{writes: map[settle.Reading][]*sending{}}}
	j.book.beginRule(ids)
	j.book.endRule()
	w.unique = ids == declared.IDsUnique
	for range 4 {
		j.clients = append(j.clients, w.newClient())
	}
	return j
}

// insist repeats an act of the first client until it succeeds.
func (j *joiners) insist(what string, act func(c *client, then func(error))) {
	c, err := j.clients[0], errors.New("not begun")
	if !j.w.runUntil(healLimit, func() bool {
		if !c.busy && err != nil {
			c.restartIfStranded()
			act(c, func(outcome error) { err = outcome })
		}
		return err == nil
	}) {
		j.w.failf("%s: %v", what, err)
	}
}

func (j *joiners) declare(version int64, ids declared.IDs) {
	j.insist("declaring the ids", func(c *client, then func(error)) {
		var err error
		c.runErrand(time.Minute, func(cluster settle.Cluster) { err = settle.Spread(cluster, turns.Rule{Version: version, IDs: ids}) }, func() { then(err) })
	})
}

// leaveCopies stores readings both with no feeder and with one, as an earlier release did, and holds up the survey.
func (j *joiners) leaveCopies() {
	j.declare(1, declared.IDsPerFeeder)
	for _, sent := range [][]point{{j.point("", 0, 0), j.point("", 0, 1), j.point("", 0, 3)}, {j.point("20", 0, 1), j.point("20", 0, 3)}} {
		j.insist("storing copies", func(c *client, then func(error)) { j.write(c, sent, then) })
	}
	j.w.holdsUpJobs = func(*route.Call) bool { return true }
	j.declare(2, j.book.latest().ids)
}

func (j *joiners) point(feeder string, meter, at int) point {
	return point{keys.Series{Feeder: feeder, Meter: "j" + strconv.Itoa(meter), Channel: secretChannel + "joined"}, int64(at) * int64(time.Minute)}
}

// drawPoint gives every point a feeder while ids are per feeder, as the manual asks before they are joined again.
func (j *joiners) drawPoint(r random) point {
	p := j.drawAnyPoint(r)
	if p.Feeder == "" && j.book.latest().ids == declared.IDsPerFeeder {
		p.Feeder = "20"
	}
	return p
}

func (j *joiners) drawAnyPoint(r random) point {
	w := j.w
	// Half are live, so that turns come to need no debts.
	at := pick(r, r.rand.IntN(4), 4+int(w.now/(2*time.Second)))
	// Each second has a new meter, which is slow to get a feeder.
	if r.chance(0.3) {
		return j.point(pick(r, "", "", "", "", "20"), joinedMeters+int(w.now/time.Second), r.rand.IntN(2))
	}
	return j.point(pick(r, joinedFeeders...), r.rand.IntN(joinedMeters), at)
}

func (j *joiners) work(c *client) {
	w := j.w
	w.after(c.upTo(pick(c, 5*time.Millisecond, 300*time.Millisecond)), func() {
		if j.stopped {
			return
		}
		next, p := func(error) { j.work(c) }, j.drawPoint(c.random)
		c.restartIfStranded()
		switch draw := c.rand.IntN(20); {
		case draw < 10:
			c.straggles, c.timeout = c.chance(0.3), pick(c, writeTimeout, writeTimeout, c.upTo(200*time.Millisecond))
			points := []point{p}
			for range pick(c, 0, 0, 4) {
				points = append(points, j.drawPoint(c.random))
			}
			c.leastStride = c.number % 2 // so that even these few points go in strides
			j.write(c, points, next)
		case draw == 10 && j.surveyed:
			j.delete(c, p, next)
		case draw < 14:
			j.read(c, read.Request{Meters: []string{p.Meter}}, next)
		case draw < 16:
			j.read(c, read.Request{Spans: []keys.Span{keys.Feeders(p.Feeder, p.Feeder)}}, next)
		default:
			w.splitAnyAt(pick(c, keys.Feeders("20", "20").Start, keys.Feeders("30", "30").Start, j.point(p.Feeder, 0, 2).key()))
			j.read(c, allJoined(), next)
		}
	})
}

func allJoined() read.Request {
	return read.Request{Spans: []keys.Span{keys.EmptyFeeder, keys.Feeders("20", "30")}}
}

func allJoinedPlan() *plan.Plan {
	return &plan.Plan{Select: plan.Select{Feeders: []plan.FeederSpan{{}, {First: "20", Last: "30"}}, From: keys.MinTime, To: keys.MaxTime}}
}

// write does what package client does.
func (j *joiners) write(c *client, points []point, then func(error)) {
	builder, sent := j.book.begin(points)
	var err error
	c.runErrand(cmp.Or(c.errandLimit, time.Minute), func(cluster settle.Cluster) {
		for round, due := 0, []*settle.Rest{{Points: *builder}}; err == nil && len(due) > 0; round++ {
			var p *settle.Placement
			if p, err = settle.Place(&due[0].Points, &settle.LookUp{Cluster: cluster}, &j.loners); err != nil {
				sent.refused = round == 0
				return
			}
			err = cluster.Write(p.Points, func(op *write.Write) {
				if p.Prepare(op, due[0].Terms); c.leastStride > 0 {
					op.WhileItProgresses(c.leastStride, func() time.Duration { return cmp.Or(c.timeout, writeTimeout) })
				}
			}, p.Check)
			due, sent.refused = append(p.Withdrawn, due[1:]...), round == 0 && errors.Is(err, route.ErrRefused)
		}
	}, func() {
		j.w.logf("a joiner wrote %v from %v: %v", points, sent.first, err)
		j.count("joined writes", &sent.act, err)
		then(err)
	})
}

func (j *joiners) count(what string, a *act, err error) {
	if j.book.end(a, err); err == nil {
		j.w.counts[what]++
	}
}

func deleteOfMeter(p point) protocol.EraseRequest {
	return protocol.EraseRequest{Spans: []keys.Span{keys.Meter(p.Feeder, p.Meter)}, From: keys.MinTime, To: keys.MaxTime}
}

func (j *joiners) delete(c *client, p point, then func(error)) {
	j.deleteBy(c, p, deleteOfMeter(p), then)
}

func (j *joiners) deleteBy(c *client, p point, request protocol.EraseRequest, then func(error)) {
	removal := j.book.beginDelete(p.Series)
	erase := c.router.Erase(c, request, writeTimeout)
	c.run(erase, time.Minute, func() {}, func() {
		j.w.logf("a joiner deleted %v: %v", p.Series, erase.Err())
		j.count("joined deletes", &removal.act, erase.Err())
		then(erase.Err())
	})
}

func (j *joiners) read(c *client, request read.Request, then func(error)) {
	request.From, request.To = keys.MinTime, keys.MaxTime
	asked := act{began: j.book.tick()}
	var err error
	c.answer = nil
	take := func(run *read.Columns) {
		eachPoint(run, func(p point, value float64) { c.answer = append(c.answer, reading{p, value}) })
	}
	c.runErrand(time.Minute, func(cluster settle.Cluster) {
		if !slices.Equal(request.Spans, allJoined().Spans) {
			err = cluster.Read(request, func(q *read.Query) bool { take(q.Columns()); return true }).Err()
			return
		}
		// Only the engine keeps a reading that moves between these from coming twice.
		a := &analyst{w: j.w, client: c, errand: cluster.(*errand), holdsNothing: asked.began%2 == 0}
		answer := query.Run(context.Background(), a, allJoinedPlan())
		for answer.Next() {
			take(answer.Columns())
		}
		err = answer.Err()
	}, func() {
		j.w.logf("a joiner read %v %v: %v, %v", request.Meters, request.Spans, c.answer, err)
		if j.count("joined queries", &asked, err); err == nil {
			j.surveyed = j.surveyed || keys.Spans(request.Spans).Overlaps(keys.EmptyFeeder)
			j.w.complain(j.book.check(&request, asked, c.answer))
		}
		then(err)
	})
}

func (j *joiners) idle() bool {
	return !slices.ContainsFunc(j.clients, func(c *client) bool { return c.busy })
}

// finish requires service, and that nothing is left unsettled.
func (j *joiners) finish() {
	j.stopped = true
	j.w.runUntil(2*time.Minute, j.idle)
	j.w.runFor(5 * time.Second) // for the late calls
	j.insist("reading all feeders", func(c *client, then func(error)) { j.read(c, allJoined(), then) })
	j.w.complain(j.book.checkOneValue(j.clients[0].answer))
	j.clients[0].straggles, j.clients[0].timeout = false, 4*writeTimeout
	for _, feeder := range joinedFeeders {
		j.insist("writing after healing", func(c *client, then func(error)) { j.write(c, []point{j.point(feeder, 0, 1000)}, then) })
	}
	j.insist("reading all feeders", func(c *client, then func(error)) { j.read(c, allJoined(), then) })
}

// splitAnyAt asks the leader of the range that holds a key, if it has one, to split there.
func (w *world) splitAnyAt(at keys.Key) {
	for _, route := range w.newestRoutes() {
		if t := w.aimAt(route.ID); t != nil && route.Span.Contains(at) && route.Span.Start != at {
			t.order(func(r *replica.LedRange) bool { return r.SplitAt(at, 0) })
		}
	}
}
