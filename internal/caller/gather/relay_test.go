package gather

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/caller/write"
	"meterline/internal/cluster"
	"meterline/internal/cluster/turns"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// bench has one gatherer, and ranges whose answers a test makes up: the directory, and one for each of some feeders.
type bench struct {
	*Gatherer
	t       testing.TB
	now     time.Duration
	tasks   []Task
	routes  []cluster.Route
	carried bool
	// lead returns the result of a piece, and how long it takes. With no result the call breaks.
	lead    func(*protocol.WritePiece) (*protocol.WriteResult, time.Duration)
	replies []func() (done bool)
	// unreached is a node that answers no call, but for Hellos if answersHellos is set.
	unreached     string
	answersHellos bool
	// pieces are all of points that have been sent.
	pieces []protocol.WritePiece
}

const benchFeeders, benchStep = 4, 5 * time.Millisecond

func newBench(t testing.TB, carried bool) *bench {
	b := &bench{t: t, now: time.Minute, carried: carried}
	router := route.New(route.Config{
		Seeds: []string{"n0"}, Cluster: format.V7{}, Rand: rand.New(rand.NewPCG(1, 1)), TimeOfDay: func() int64 { return int64(b.now) },
	})
	starts := []keys.Key{keys.Everything.Start, keys.PointSpace.Start}
	for feeder := 2; feeder <= benchFeeders; feeder++ {
		starts = append(starts, keys.Feeders(strconv.Itoa(feeder), strconv.Itoa(feeder)).Start)
	}
	for i, end := range append(starts[1:], keys.Everything.End) {
		r := cluster.Route{Descriptor: cluster.Descriptor{ID: cluster.RangeID(i + 1), Span: keys.Span{Start: starts[i], End: end}}, Leader: 1}
		for seat := range cluster.Voters {
			addr := fmt.Sprint("n", (i+seat)%cluster.Voters)
			r.Seats = append(r.Seats, cluster.Seat{ID: cluster.SeatID(seat + 1), Node: cluster.Node{Name: addr, Addr: addr}, Keeper: seat < 3})
		}
		b.routes = append(b.routes, r)
	}
	router.Learn("n0", b.routes...)
	sender := NewSender(router, 0, nil)
	b.Gatherer = NewGatherer(sender, write.NewWriter(router, sender), func() time.Duration { return b.now }, 0, func(task Task) {
		task.Over(b)
		b.tasks = append(b.tasks, task)
	})
	return b
}

func (b *bench) Wake()                              {}
func (b *bench) Open(call *route.Call) route.Stream { return &benchStream{bench: b, call: call} }

type benchStream struct {
	*bench
	call   *route.Call
	closed bool
}

func (s *benchStream) Release([]byte)          {}
func (s *benchStream) Close()                  { s.closed = true }
func (s *benchStream) Withdraw() bool          { return false }
func (s *benchStream) SendAfter(time.Duration) { s.Send() }

func (s *benchStream) Send() {
	answer, wait := routetest.Encode(&protocol.LocateReply{Routes: s.routes, Plan: new(protocol.GatherPlan)}), time.Duration(0)
	if s.call.Addr == s.unreached {
		return
	}
	if s.call.Method == protocol.MethodWrite {
		answer, wait = s.write(routetest.Decode[protocol.WriteRequest](s.call.Request))
	}
	at := s.now + wait
	s.replies = append(s.replies, func() bool {
		switch {
		case s.closed:
		case s.now < at:
			return false
		case answer == nil:
			s.call.Fail(route.Broken, errors.New("hung up"))
		default:
			s.call.Deliver(s.now, answer)
		}
		return true
	})
}

func (b *bench) write(request *protocol.WriteRequest) (answer []byte, wait time.Duration) {
	var reply protocol.WriteReply
	for _, piece := range request.Pieces {
		if !piece.Adds.IsZero() {
			b.pieces = append(b.pieces, piece)
		}
		result, took := b.lead(&piece)
		if wait = max(wait, took); result != nil {
			reply.Results = append(reply.Results, *result)
		}
	}
	if len(reply.Results) < len(request.Pieces) {
		return nil, wait
	}
	return routetest.Encode(&reply), wait
}

func (b *bench) runFor(length time.Duration) {
	for end := b.now + length; b.now < end; b.now += benchStep {
		b.replies = slices.DeleteFunc(b.replies, func(deliver func() bool) bool { return deliver() })
		for i := 0; i < len(b.tasks); i++ {
			b.tasks[i].Step(b.now)
		}
		b.tasks = slices.DeleteFunc(b.tasks, Task.Done)
		for _, addr := range b.router.Probes() {
			if addr != b.unreached || b.answersHellos {
				b.router.Reached(b.now, addr, true)
			}
		}
	}
}

// finish requires that the gatherer lets go of everything.
func (b *bench) finish() {
	b.t.Helper()
	b.runFor(answerBy + enrolmentLife)
	if held, _ := b.Held(); held != 0 || !b.Stop() || len(b.heldSince) > 0 {
		b.t.Errorf("it still has %d tasks and %d bytes", len(b.tasks), held)
	}
	for _, r := range b.relays {
		if len(r.jams)+len(r.newcomers)+r.readyPoints+r.out > 0 {
			b.t.Errorf("a relay is left with %d jams, %d newcomers, %d ready points and %d flights", len(r.jams), len(r.newcomers), r.readyPoints, r.out)
		}
	}
}

type reading struct {
	feeder, meter int
	value         float64
}

// answered has the fates of an offer's readings, which ascend, once it has them.
type answered struct {
	fates []protocol.Fate
	took  time.Duration
}

func (b *bench) itemOf(era protocol.EraStamp, readings []reading) protocol.ParcelItem {
	var points batch.Builder
	for _, r := range readings {
		points.Add(keys.AppendSeries(nil, strconv.Itoa(r.feeder), strconv.Itoa(r.meter), "kw"), 1, r.value)
	}
	points.Sort()
	item := protocol.ParcelItem{Begun: true, Carried: b.carried, Request: protocol.GatherRequest{Span: keys.PointSpace, Pace: protocol.MinWavePace, Sender: b.router.NewID()}}
	if b.carried {
		item.Request.Pace = protocol.MaxWavePace
	}
	item.Request.Batch, _ = points.Encode(nil, 0, points.Len(), math.MaxInt32)
	_ = item.Request.Era.Set(format.V7{}, era)
	return item
}

func (b *bench) offer(era protocol.EraStamp, readings ...reading) *answered {
	item, a, began := b.itemOf(era, readings), new(answered), b.now
	b.Take(&item, func(reply *protocol.GatherReply) {
		if a.fates != nil || reply.Fault.Code != protocol.OK {
			b.t.Fatalf("an offer is answered again, or refused: %+v", reply)
		}
		for _, fate := range reply.Fates(len(readings)) {
			a.fates = append(a.fates, fate)
		}
		a.took = b.now - began
	})
	return a
}

func (b *bench) expect(a *answered, fates ...protocol.Fate) {
	b.t.Helper()
	if !slices.Equal(a.fates, fates) {
		b.t.Errorf("got the fates %v, and not %v", a.fates, fates)
	}
}

func valuesOf(piece *protocol.WritePiece) (values []float64) {
	for reader := batch.Batch(piece.Batch).Reader(); reader.Next(); {
		_, own := reader.Points()
		values = append(values, own...)
	}
	return values
}

func resultOf(code protocol.Code, added protocol.Added) *protocol.WriteResult {
	result := &protocol.WriteResult{Fault: protocol.Fault{Code: code}, Index: 9, IDs: declared.IDsPerFeeder}
	_ = result.Added.Set(format.V7{}, added)
	_ = result.Listed.Set(format.V7{}, protocol.Fence{Era: 3})
	return result
}

func savesAll(*protocol.WritePiece) (*protocol.WriteResult, time.Duration) {
	return resultOf(protocol.OK, protocol.Added{}), 0
}

func TestOfTwoValuesForAKeyOneGoesBack(t *testing.T) {
	b := newBench(t, false)
	b.lead = savesAll
	first, second, third := b.offer(5, reading{1, 1, 10}, reading{1, 2, 20}), b.offer(5, reading{1, 1, 11}), b.offer(5, reading{1, 1, 11})
	b.finish()
	b.expect(first, protocol.Alone, protocol.Saved)
	b.expect(second, protocol.Saved)
	b.expect(third, protocol.Saved)
	if len(b.pieces) != 1 || !slices.Equal(valuesOf(&b.pieces[0]), []float64{11, 20}) {
		t.Errorf("it sent %+v", b.pieces)
	}
}

func TestOnlyThePointsOfAnOldEraAreStale(t *testing.T) {
	b := newBench(t, false)
	b.lead = func(piece *protocol.WritePiece) (*protocol.WriteResult, time.Duration) {
		if adds, _ := piece.Adds.Get(); adds.Era < 6 {
			return resultOf(protocol.OldEra, protocol.Added{Era: 6}), 0
		}
		return savesAll(piece)
	}
	old, fresh := b.offer(5, reading{1, 1, 10}), b.offer(7, reading{1, 2, 20})
	b.runFor(time.Second)
	b.expect(old, protocol.Stale)
	b.expect(fresh, protocol.Saved)
	b.expect(b.offer(5, reading{1, 3, 30}), protocol.Stale)
	if b.finish(); len(b.pieces) != 2 || b.sender.newestEra() != 6 {
		t.Errorf("it sent %d pieces, and knows the era %d", len(b.pieces), b.sender.newestEra())
	}
}

// asksForEntries wants every meter vouched for, and has the directory take so long.
func asksForEntries(directory time.Duration) func(*protocol.WritePiece) (*protocol.WriteResult, time.Duration) {
	return func(piece *protocol.WritePiece) (*protocol.WriteResult, time.Duration) {
		result := resultOf(protocol.OK, protocol.Added{})
		if piece.Adds.IsZero() {
			return result, directory
		}
		vouched, _ := piece.Vouched.Get()
		for position := range uint32(len(valuesOf(piece))) {
			if !slices.Contains(vouched.Positions, position) {
				result.Unregistered = append(result.Unregistered, position)
			}
		}
		return result, 0
	}
}

func TestANewMeterIsVouchedForOnceItIsListed(t *testing.T) {
	b := newBench(t, false)
	b.lead = asksForEntries(300 * time.Millisecond)
	a := b.offer(5, reading{1, 1, 10})
	if b.runFor(250 * time.Millisecond); len(b.pieces) != 1 {
		t.Errorf("%d pieces came before the entry", len(b.pieces))
	}
	b.finish()
	b.expect(a, protocol.Saved)
	last := b.pieces[len(b.pieces)-1]
	vouched, _ := last.Vouched.Get()
	if listed, _ := last.Listed.Get(); len(b.pieces) != 2 || vouched.AskedAt != 9 || listed.Fence != 3 {
		t.Errorf("it sent %+v", b.pieces)
	}
}

func TestARepeatNeedsOneFlightIfItsMetersWereListedMeanwhile(t *testing.T) {
	b := newBench(t, true)
	asks := asksForEntries(0)
	b.lead = func(piece *protocol.WritePiece) (*protocol.WriteResult, time.Duration) {
		if !piece.Vouched.IsZero() {
			return resultOf(protocol.Overloaded, protocol.Added{}), 0
		}
		return asks(piece)
	}
	first := b.offer(5, reading{1, 1, 10})
	b.runFor(2 * WaveLife)
	b.expect(first, protocol.Again)
	b.lead, b.pieces = asks, nil
	repeat := b.offer(5, reading{1, 1, 10})
	b.finish()
	if b.expect(repeat, protocol.Saved); len(b.pieces) != 1 {
		t.Errorf("the repeat took %d pieces", len(b.pieces))
	}
}

func TestASlowRangeGetsFewPiecesAndHoldsUpNoOther(t *testing.T) {
	b := newBench(t, true)
	b.lead = func(piece *protocol.WritePiece) (*protocol.WriteResult, time.Duration) {
		result, _ := savesAll(piece)
		if piece.Range == b.routes[1].ID {
			return result, 2 * time.Second
		}
		return result, 0
	}
	var slow, others []*answered
	for meter := range 40 {
		slow, others = append(slow, b.offer(5, reading{1, meter, 1})), append(others, b.offer(5, reading{2, meter, 2}, reading{3, meter, 2}))
		b.runFor(50 * time.Millisecond)
	}
	var sizes []int
	for _, piece := range b.pieces {
		if piece.Range == b.routes[1].ID {
			sizes = append(sizes, batch.Batch(piece.Batch).Len())
		}
	}
	// Hedges repeat a piece. Only a new one has another size, or a later meter.
	if slices.Sort(sizes); len(slices.Compact(sizes)) > 3 {
		t.Errorf("in five beats it sent pieces of %v points", sizes)
	}
	b.finish()
	for _, a := range others {
		if b.expect(a, protocol.Saved, protocol.Saved); a.took > 2*protocol.MaxWavePace {
			t.Errorf("an offer to other ranges took %s", a.took)
		}
	}
	if slices.ContainsFunc(slow, func(a *answered) bool { return a.fates == nil }) {
		t.Error("an offer is not answered")
	}
}

// Its seats name the leader, and the one that is asked to pass the piece on does not reach it either.
func TestACarriedFlightWaitsOnlyForALeaderThatItReaches(t *testing.T) {
	for _, onlyBusy := range []bool{false, true} {
		b := newBench(t, true)
		b.unreached, b.answersHellos = b.routes[1].Seats[0].Node.Addr, onlyBusy
		b.lead = func(*protocol.WritePiece) (*protocol.WriteResult, time.Duration) {
			return &protocol.WriteResult{Fault: protocol.Fault{Code: protocol.NotLeader, Routes: b.routes[1:2]}}, 0
		}
		a := b.offer(5, reading{1, 1, 10})
		b.finish()
		if b.expect(a, protocol.Doubted); onlyBusy != (a.took > 2*time.Second) {
			t.Errorf("with a leader that is only busy %v, the answer took %s", onlyBusy, a.took)
		}
	}
}

// Each would call the leader, which may be silent only for its load.
func TestAFlightKeepsThePointsOfManySendersWhileASeatAnswers(t *testing.T) {
	b := newBench(t, true)
	b.lead = savesAll
	b.offer(5, reading{1, 0, 10})
	b.runFor(WarmUp)
	b.unreached = b.routes[1].Seats[0].Node.Addr
	b.lead = func(*protocol.WritePiece) (*protocol.WriteResult, time.Duration) {
		return &protocol.WriteResult{Fault: protocol.Fault{Code: protocol.NotLeader, Routes: b.routes[1:2]}}, 0
	}
	var offers []*answered
	for meter := range ManyPieces {
		offers = append(offers, b.offer(5, reading{1, meter + 1, 10}))
	}
	if b.finish(); offers[0].took < answerBy {
		t.Errorf("they went back after %s", offers[0].took)
	}
}

// Every reading has a value of its own, so the leaders' side knows which of them an attempt has saved.
func TestNoAnswerPromisesMoreThanTheLeadersDid(t *testing.T) {
	seen := map[protocol.Fate]int{}
	for seed := range uint64(200) {
		dice := rand.New(rand.NewPCG(seed, 0))
		b, saved, eras := newBench(t, seed%2 == 0), map[float64]bool{}, map[float64]protocol.EraStamp{}
		asks, trouble := asksForEntries(0), 1+dice.IntN(12)
		fullUntil := b.now + time.Duration(dice.IntN(6000))*time.Millisecond
		b.lead = func(piece *protocol.WritePiece) (*protocol.WriteResult, time.Duration) {
			result, wait := resultOf(protocol.OK, protocol.Added{}), time.Duration(dice.ExpFloat64()*float64(trouble)*float64(50*time.Millisecond))
			adds, isAdds := piece.Adds.Get()
			values := valuesOf(piece)
			var added protocol.Added
			switch lot := dice.IntN(8 + 100/trouble); {
			case piece.Range == 3 && b.now < fullUntil:
				return resultOf(protocol.Overloaded, added), 0
			case lot < 4:
				return resultOf([]protocol.Code{protocol.Unavailable, protocol.Overloaded, protocol.Overtaken, protocol.NotLeader}[lot], added), wait
			case lot == 4 && isAdds && adds.Era < 6:
				return resultOf(protocol.OldEra, protocol.Added{Era: 6}), wait
			case lot == 5 && isAdds:
				added.Back = []uint32{uint32(dice.IntN(len(values)))}
				result = resultOf(protocol.OK, added)
			case lot == 6:
				result = nil
			case lot == 7:
				result.Fault.Code = protocol.Unknown
			case lot%3 == 0:
				result, _ = asks(piece)
			}
			for i, value := range values {
				leftOut := result != nil && slices.Contains(slices.Concat(added.Back, result.Unregistered), uint32(i))
				if saved[value] = saved[value] || isAdds && !leftOut; isAdds && adds.Era > whereabouts.Stamp(eras[value]) {
					t.Fatalf("seed %d: a reading of era %d is sent in era %d", seed, eras[value], adds.Era)
				}
			}
			return result, wait
		}
		offers := map[*answered][]reading{}
		for range 30 {
			era := protocol.EraStamp(5 + min(dice.IntN(10), 1))
			var readings []reading
			for feeder := 1 + dice.IntN(benchFeeders); feeder <= benchFeeders; feeder += dice.IntN(2) {
				value := float64(len(eras) + 1)
				readings, eras[value] = append(readings, reading{feeder, 1000 + len(eras), value}), era
			}
			offers[b.offer(era, readings...)] = readings
			b.runFor(time.Duration(dice.IntN(200)) * time.Millisecond)
		}
		b.finish()
		for a, readings := range offers {
			if a.fates == nil || a.took > answerBy+benchStep {
				t.Fatalf("seed %d: an offer has the fates %v after %s", seed, a.fates, a.took)
			}
			for i, fate := range a.fates {
				if seen[fate]++; fate != protocol.Doubted && saved[readings[i].value] != (fate == protocol.Saved) {
					t.Fatalf("seed %d: %+v has the fate %d", seed, readings[i], fate)
				}
			}
		}
	}
	for _, fate := range []protocol.Fate{protocol.Saved, protocol.Again, protocol.Alone, protocol.Doubted, protocol.Stale} {
		if seen[fate] < 100 {
			t.Errorf("only %d readings had the fate %d", seen[fate], fate)
		}
	}
}

// It times a gatherer's own work for each point, in flights of 20 offers while it has some vouchers.
func BenchmarkRelay(b *testing.B) {
	const offers, points = 20, 1250
	bench := newBench(b, false)
	bench.lead = savesAll
	var items []protocol.ParcelItem
	for offer := range offers {
		var readings []reading
		for i := range points {
			readings = append(readings, reading{1 + i%benchFeeders, i*offers + offer, 1})
		}
		items = append(items, bench.itemOf(5, readings))
		bench.vouchers.add(bench.now, string(keys.AppendSeries(nil, "1", "new"+strconv.Itoa(offer), "")), voucher{asking: &asking{span: keys.PointSpace}}, 1<<20)
	}
	for b.Loop() {
		for i := range items {
			bench.Take(&items[i], func(*protocol.GatherReply) {})
		}
		for bench.pieces = nil; len(bench.tasks) > 0; {
			bench.runFor(benchStep)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*offers*points), "ns/point")
}

func TestVouchersAreFoundFromEitherSide(t *testing.T) {
	var points batch.Builder
	series := func(meter int, channel string) []byte {
		return keys.AppendSeries(nil, "1", strconv.Itoa(meter), channel)
	}
	for meter := 100; meter < 200; meter++ {
		points.Add(series(meter, "a"), 1, 0)
		points.Add(series(meter, "b"), 1, 0)
	}
	points.Sort()
	whole, cut := voucher{asking: &asking{span: keys.PointSpace}}, voucher{asking: &asking{span: keys.Span{Start: points.Key(101), End: keys.PointSpace.End}}}
	for _, absent := range []int{1, 100} {
		var v vouchers
		add := func(meter int, made voucher) { v.add(0, string(turns.PairOf(series(meter, "a"))), made, 1<<20) }
		for meter := range absent {
			add(1000+meter, whole)
		}
		add(101, whole)
		add(120, cut)
		add(150, cut)
		add(199, whole)
		if got, want := v.among(0, &points), []vouchedRun{{2, 4, whole}, {101, 102, cut}, {198, 200, whole}}; !slices.Equal(got, want) {
			t.Errorf("beside %d others: got %v", absent, got)
		}
	}
}
