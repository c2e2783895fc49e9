package sim

import (
	"bytes"
	"encoding/binary"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/settle"
	"meterline/internal/caller/write"
	"meterline/internal/node"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/storage/vfs"
	"meterline/internal/wire/protocol"
)

const (
	// Readings of secretChannel have values that can be looked for on the disks. No retention reaches their time.
	secretChannel = "secret"
	secretTime    = keys.MaxTime / 2
	// clockLag bounds the age of the clocks' readings that a leader goes by.
	clockLag   = 12 * time.Second
	purgeLimit = 5 * time.Minute
)

// admin corrects and deletes points and changes the retention, one act after another, and repeats each until it succeeds.
type admin struct {
	*client
	// settingIsDown keeps nodes from reading the retention.
	settingIsDown bool
	idle          bool
	// skews are the errors of at most two machines' clocks.
	skews map[*machine]int64
	// gain is the error that all clocks share, and leeway how early it has let points go.
	gain, leeway time.Duration
	creeping     bool
	retention    protocol.Retention
	// expiry is the erasure that retention amounts to, from its first setting until it is off everywhere.
	expiry *erasure
	// shortest is the least period that any range may go by.
	shortest time.Duration
	horizons horizons
	secrets  []secret
	// newcomers counts the meters that it has made up.
	newcomers int
}

// horizons bounds those of all ranges. The lowest holds for writes that began after since.
type horizons struct {
	lowest, highest int64
	since           moment
}

type secret struct {
	entry
	value   float64
	deleted bool
}

// RunErasing is Run with an admin at work, who deletes points and changes the retention.
func RunErasing(seed uint64, trace io.Writer) (Counts, error) {
	return play(seed, trace, func(w *world) { erasing(w, seed) })
}

func erasing(w *world, seed uint64) {
	realTime := seed%4 >= 2
	if realTime {
		w.keepRealTime()
	}
	w.scaleIndexLife()
	w.found()
	a := w.hireAdmin()
	for range 2 {
		a.skews[pick(a, w.machines...)] = pick[int64](a, 0, 1, 1, -1) * int64(pick(a, time.Hour, 100*365*24*time.Hour))
	}
	a.active = true
	if realTime {
		a.idle = false
		a.retain(6*w.shape.interval, func(error) { a.work() })
	} else {
		a.work()
	}
	w.storm()
	a.active = false
	w.heal()
	if !w.runUntil(healLimit, func() bool { return a.idle }) {
		w.failf("the admin's last act never ended")
	}
	w.requirePurge(purgeLimit, true)
	if realTime {
		a.requireCountedExpiry()
	} else {
		a.requireExpiry()
	}
	w.requireService("after healing")
	w.loseTwo()
}

func (w *world) hireAdmin() *admin {
	w.admin = &admin{client: w.newClient(), idle: true, skews: map[*machine]int64{}, horizons: horizons{lowest: keys.MinTime, highest: keys.MinTime}}
	return w.admin
}

// followRetention does as package server does. The admin's memory stands in for the stored setting.
func (m *machine) followRetention() {
	w := m.w
	if due := m.node.Seats.DueSteps(m.clock()); len(due) > 0 && !w.admin.settingIsDown {
		setting := w.admin.retention
		m.after(w.latency(), func() { m.node.Seats.NoteRetention(m.clock(), setting, due) })
	}
}

func (m *machine) takeErase(x *exchange) {
	w, request := m.w, new(protocol.EraseRequest)
	m.decode(x, request)
	m.post(node.Control, 0, func() {
		m.node.Erase(m.clock(), x.method, request, func(result protocol.WriteResult) {
			w.logf("%s answers erase of %v in %s since %d: code %d at %d %s", m, request.Spans, request.Range, request.Since, result.Fault.Code, result.Index, result.Fault.Message)
			m.checkServes(request.Range, result.Fault)
			x.answer(&result)
		})
	})
}

// straggle may have a second copy of an admin's call arrive seconds later.
func (w *world) straggle(addr string, x *exchange) {
	erases := x.method == protocol.MethodTicket || x.method == protocol.MethodDelete || x.method == protocol.MethodRetain
	if w.admin != nil && !x.closed && erases && w.network.chance(0.3) {
		w.after(w.network.upTo(5*time.Second), func() { w.resend(addr, x) })
	}
}

func (w *world) resend(addr string, x *exchange) {
	w.counts["late retries"]++
	w.call(addr, &exchange{w: w, method: x.method, request: x.request, deadline: w.now + time.Second, closed: true})
}

func (a *admin) work() {
	w := a.w
	if a.idle = !a.active; a.idle {
		return
	}
	next := func(error) { w.later(a.upTo(pick(a, 50*time.Millisecond, 2*time.Second)), a.work) }
	act := a.rand.IntN(18)
	for w.plainErasures && 8 <= act && act <= 13 {
		act = a.rand.IntN(18)
	}
	switch act {
	case 0:
		a.retain(pick[time.Duration](a, 0, 0, 6, 18)*w.shape.interval, next)
	case 1, 2, 3:
		a.confide(next)
	case 4, 5:
		a.correct(next)
	case 6, 7:
		a.deleteNewcomer(next)
	case 8, 9:
		a.abandonDelete(next)
	case 10, 11, 12, 13:
		a.deleteBeforeArrival(next)
	default:
		a.delete(a.drawDelete(), next)
	}
}

func (a *admin) drawDelete() read.Request {
	w := a.w
	owner := pick(a, w.clients...)
	request := owner.drawQuery(a.random)
	if request.From, request.Partial = keys.MinTime, false; a.chance(0.4) {
		request.From = a.rand.Int64N(owner.latest+1) * int64(w.shape.interval)
		request.To = request.From + int64(pick[time.Duration](a, 1, 12)*w.shape.interval)
	}
	if a.chance(0.2) {
		request.Channels = []string{pick(a, "kw", "v")}
	}
	if at := slices.IndexFunc(a.secrets, func(s secret) bool { return !s.deleted }); at >= 0 && a.chance(0.5) {
		request = read.Request{Meters: []string{a.secrets[at].Meter}, From: keys.MinTime, To: keys.MaxTime}
	}
	return request
}

// confide writes a secret for some client's meter.
func (a *admin) confide(then func(error)) {
	w := a.w
	meter, feeder := pick(a, w.clients...).meter(a.rand.IntN(metersEach))
	a.confideOf([]keys.Series{{Feeder: strconv.Itoa(feeder), Meter: meter}}, then)
}

// confideOf writes a secret for each of some meters, in one call.
func (a *admin) confideOf(meters []keys.Series, then func(error)) {
	var builder batch.Builder
	for _, series := range meters {
		series.Channel = secretChannel + strconv.Itoa(len(a.secrets))
		p := point{series, secretTime}
		s := secret{entry: entry{point: p, key: p.key()}, value: math.Float64frombits(a.rand.Uint64()>>2 | 1<<61)}
		a.secrets = append(a.secrets, s)
		builder.Add([]byte(p.Key()), p.time, s.value)
	}
	write := a.router.Write(a.client, &builder, writeTimeout)
	a.run(write, writeTimeout, func() {}, func() { then(write.Err()) })
}

// correct writes two values to a key, from two processes. The first is hasty.
func (a *admin) correct(then func(error)) {
	w := a.w
	owner := pick(a, w.clients...)
	meter, feeder := owner.meter(a.rand.IntN(metersEach))
	points := []point{{keys.Series{Feeder: strconv.Itoa(feeder), Meter: meter, Channel: "corrected"}, owner.latest * int64(w.shape.interval)}}
	w.writeHastily(points, func() { a.write(points, then) })
}

func (a *admin) newcomer() keys.Series {
	a.newcomers++
	return keys.Series{Feeder: strconv.Itoa(a.rand.IntN(feeders)), Meter: "new" + strconv.Itoa(a.newcomers), Channel: "kw"}
}

// deleteNewcomer deletes a meter whose first write was given up, and then writes its next reading.
func (a *admin) deleteNewcomer(then func(error)) {
	w := a.w
	series, at := a.newcomer(), w.timeOfDay(w.now)
	w.writeHastily([]point{{series, at}}, func() {
		a.delete(read.Request{Meters: []string{series.Meter}, From: keys.MinTime, To: keys.MaxTime}, func(error) {
			w.after(0, func() { a.write([]point{{series, at + 1}}, then) })
		})
	})
}

// deleteBeforeArrival holds up one call of a meter's first or second write until the meter has been deleted, and written again.
func (a *admin) deleteBeforeArrival(then func(error)) {
	w, hasty := a.w, a.w.newClientOf(a.random)
	series, at := a.newcomer(), w.timeOfDay(w.now)
	meter := read.Request{Meters: []string{series.Meter}, From: keys.MinTime, To: keys.MaxTime}
	var late *exchange
	hasty.giveUpAt(pick(a, 1, 1, 2, 3, 3, 4), func(x *exchange) { late = x }, w.call)
	arrive := func(error) {
		if late != nil {
			w.deliverLate(late)
		}
		w.after(w.commitTime(), func() { a.query(meter, then) })
	}
	writeNext := func(error) { w.after(0, func() { a.write([]point{{series, at + 1}}, arrive) }) }
	abandon := func(error) { hasty.write([]point{{series, at}}, func(error) { a.delete(meter, writeNext) }) }
	if a.chance(0.4) {
		a.write([]point{{series, at - 1}}, abandon)
	} else {
		abandon(nil)
	}
}

// abandonDelete gives a delete up once it has its tickets, and writes a point that it selects. Then its last call arrives, perhaps for the second time.
func (a *admin) abandonDelete(then func(error)) {
	w := a.w
	meter, feeder := pick(a, w.clients...).meter(a.rand.IntN(metersEach))
	p := point{keys.Series{Feeder: strconv.Itoa(feeder), Meter: meter, Channel: "spared"}, w.timeOfDay(w.now)}
	request := read.Request{Spans: []keys.Span{keys.Meter(p.Feeder, meter)}, From: keys.MinTime, To: keys.MaxTime, Channels: []string{p.Channel}}
	erase := protocol.EraseRequest{Spans: request.Spans, From: request.From, To: request.To, Channels: request.Channels}
	run := func(op route.Operation, next func()) {
		a.run(op, math.MaxInt64/2, func() {}, func() { w.after(0, next) })
	}
	use := func(ask *write.Erase, next func()) {
		run(a.router.UseTickets(a.client, erase, ask.Tickets(), queryPatience), next)
	}
	ask := a.router.GetTickets(a.client, erase, queryPatience)
	x := w.ledger.beginErasure(request)
	giveUp := func() {
		x.givenUp = w.ledger.tick()
		a.write([]point{p}, func(error) {
			use(ask, func() {
				a.query(read.Request{Spans: request.Spans, From: p.time, To: keys.MaxTime}, then)
			})
		})
	}
	run(ask, pick(a, giveUp, func() { use(ask, giveUp) }))
}

// writeHastily gives a write up early, and has its calls arrive late.
func (w *world) writeHastily(points []point, then func()) {
	hasty := w.newClient()
	hasty.timeout, hasty.straggles = pick(hasty, 3*time.Millisecond, 30*time.Millisecond, time.Second), true
	hasty.write(points, func(error) { w.after(0, then) })
}

func (a *admin) delete(request read.Request, then func(error)) {
	w := a.w
	var tries []*erasure
	var try func()
	try = func() {
		x := w.ledger.beginErasure(request)
		tries = append(tries, x)
		began := w.ledger.tick()
		again := func() {
			w.counts["deletes failed"]++
			x.givenUp = w.ledger.tick()
			a.restartIfStranded()
			w.after(pick(a, 100*time.Millisecond, 100*time.Millisecond, 3*time.Second), try)
		}
		a.findSpans(&request, again, func(spans []keys.Span) {
			a.erase(protocol.EraseRequest{Spans: spans, From: request.From, To: request.To, Channels: request.Channels}, again, func() {
				w.counts["deletes"]++
				w.logf("deleted %v %v %v from %d to %d", request.Meters, spans, request.Channels, request.From, request.To)
				w.ledger.condemn(x, began)
				for _, x := range tries {
					w.ledger.endErasure(x)
				}
				for i := range a.secrets {
					a.secrets[i].deleted = a.secrets[i].deleted || x.selects(&a.secrets[i].entry)
				}
				then(nil)
			})
		})
	}
	try()
}

func (a *admin) findSpans(request *read.Request, failed func(), then func([]keys.Span)) {
	if len(request.Meters) == 0 {
		then(request.Spans)
		return
	}
	var spans []keys.Span
	var err error
	a.runErrand(math.MaxInt64/2, func(cluster settle.Cluster) { spans, err = feedersForDelete(cluster, a.w, request.Meters[0]) }, func() {
		if err != nil {
			failed()
		} else {
			a.w.after(0, func() { then(spans) })
		}
	})
}

// feedersForDelete finds a meter's keys as package admin does.
func feedersForDelete(cluster settle.Cluster, w *world, meter string) (spans []keys.Span, err error) {
	err = settle.WithListingClosed(cluster, w, []string{meter}, func() error {
		spans = nil
		return cluster.Read(read.Request{Spans: []keys.Span{keys.Directory(meter)}, From: keys.MinTime, To: keys.MaxTime}, func(q *read.Query) bool {
			spans = append(spans, keys.Meter(q.Columns().Meter, q.Columns().Feeder)) // an entry has its ids the other way round
			return true
		}).Err()
	})
	return spans, err
}

func (a *admin) erase(request protocol.EraseRequest, failed, then func()) {
	erase := a.router.Erase(a.client, request, queryPatience)
	a.run(erase, math.MaxInt64/2, func() {}, func() {
		if erase.Err() != nil {
			failed()
		} else {
			then()
		}
	})
}

var allPoints = read.Request{Spans: []keys.Span{keys.Space(keys.SpacePoints)}, From: keys.MinTime, To: keys.MinTime}

func (a *admin) retain(period time.Duration, then func(error)) {
	w := a.w
	a.retention, a.horizons.lowest = protocol.Retention{Version: max(a.retention.Version+1, w.timeOfDay(w.now)), Period: period}, keys.MinTime
	setting, began, beganAt := a.retention, w.ledger.tick(), w.now
	if period != 0 && a.expiry == nil {
		a.expiry, a.shortest = w.ledger.beginErasure(allPoints), period
	} else if period != 0 {
		a.shortest = min(a.shortest, period)
	}
	if a.expiry != nil {
		a.allowExpiry()
	}
	var try func()
	try = func() {
		if running := w.running(); len(running) > 0 {
			m := pick(a, running...)
			m.inProcess(func() { m.post(node.Control, 0, func() { m.node.Seats.NoteRetention(m.clock(), setting, nil) }) })
		}
		a.erase(protocol.EraseRequest{Spans: allPoints.Spans, Retention: &setting}, func() {
			a.restartIfStranded()
			w.after(100*time.Millisecond, try)
		}, func() {
			w.counts["retentions set"]++
			w.logf("retention is %v", period)
			if a.shortest = period; period != 0 {
				a.noteExpired(beganAt, began)
			} else if a.expiry != nil {
				w.ledger.endErasure(a.expiry)
				a.expiry = nil
			}
			then(nil)
		})
	}
	try()
}

// noteExpired says that every range has moved its horizon since a time. Slow clocks may hold it back.
func (a *admin) noteExpired(at time.Duration, began moment) {
	for _, skew := range a.skews {
		if skew < 0 {
			return
		}
	}
	expired := erasure{Request: allPoints}
	expired.To = a.w.timeOfDay(at-clockLag) - int64(a.retention.Period)
	a.w.ledger.condemn(&expired, began)
	a.horizons.lowest, a.horizons.since = expired.To, a.w.ledger.tick()
}

// requireExpiry lets a healthy cluster show that it moves its horizons unasked.
func (a *admin) requireExpiry() {
	if w := a.w; a.retention.Period != 0 {
		w.runFor(clockLag)
		a.noteExpired(w.now, w.ledger.tick())
	}
}

// requirePurge waits until no disk has a deleted secret. If the admin asks, that must be so the moment the nodes say it is.
func (w *world) requirePurge(limit time.Duration, asks bool) {
	var left []string
	purged := func() bool {
		if left = w.secretsLeft(); !asks {
			return len(left) == 0
		}
		var replies []*protocol.PurgeReply
		for _, m := range w.running() {
			replies = append(replies, new(m.node.Seats.Purge(m.clock())))
		}
		deletes := protocol.LatestDeletes(replies)
		for i, reply := range replies {
			if where := slices.Concat(deletes.HeldBy(reply), reply.RemnantsOf(reply)); len(where) > 0 {
				left = append(where, w.running()[i].String())
				return false
			}
		}
		if len(left) > 0 {
			w.failf("the nodes say that all is purged, but a deleted value is in %v", left)
		}
		return true
	}
	for end := w.now + limit; !purged(); w.runFor(limit / 300) {
		if w.now > end {
			w.failf("deleted points are not purged in time: %v", left)
		}
	}
}

// secretsLeft names the files of the running machines that have a deleted secret's value.
func (w *world) secretsLeft() (files []string) {
	for _, m := range w.running() {
		disk := m.disk.Clone()
		for _, name := range disk.Files() {
			// Those that an error has set aside are the server's to delete.
			if !strings.HasSuffix(name, ".wal") && !strings.HasSuffix(name, ".seg") {
				continue
			}
			data, _ := vfs.ReadFile(disk, name) // a clone cannot fail
			for _, s := range w.admin.secrets {
				if !bytes.Contains(data, binary.LittleEndian.AppendUint64(nil, math.Float64bits(s.value))) {
					continue
				}
				if w.counts["secrets found in "+name[len(name)-3:]]++; s.deleted {
					files = append(files, m.String()+"/"+name)
				}
			}
		}
	}
	return files
}
