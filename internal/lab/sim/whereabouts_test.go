package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/cluster"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/storage/vfs"
	"meterline/internal/wire/protocol"
)

// stage is one of the calls that lead to a meter's first point under a feeder.
type stage int

const (
	otherCall stage = iota
	entryStage
	lookUpStage
	noticeStage
	pointsStage
)

func stageOf(call *route.Call) stage {
	if call.Method == protocol.MethodLookUp {
		return lookUpStage
	} else if call.Method != protocol.MethodWrite {
		return otherCall
	}
	switch piece := routetest.Decode[protocol.WriteRequest](call.Request).Pieces[0]; {
	case piece.Kind == whereabouts.Notice:
		return noticeStage
	case piece.Registered != 0:
		return pointsStage
	case piece.Kind == whereabouts.Points && batch.Batch(piece.Batch).Within(keys.Space(keys.SpaceDirectory)):
		return entryStage
	}
	return otherCall
}

func scriptSkipping(t *testing.T, story func(*world)) {
	t.Helper()
	tellShaped(t, func(w *world) { calm(w); w.skipping = true }, story)
}

func readingOn(feeder, meter string) []point {
	return []point{{keys.Series{Feeder: feeder, Meter: meter, Channel: "kw"}, int64(time.Hour)}}
}

func byMeter(meter string) read.Request {
	return read.Request{Meters: []string{meter}, From: keys.MinTime, To: keys.MaxTime}
}

// stalledWrite begins a write, and runs until it has come to a stage or has ended. The result lets it go on, and waits for its end.
func (w *world) stalledWrite(points []point, at stage) (resume func()) {
	c, stalled, ended := w.newClient(), false, false
	c.timeout, c.detains = 10*time.Minute, func(call *route.Call) bool {
		stalled = stalled || stageOf(call) == at
		return stageOf(call) == at
	}
	c.write(points, func(err error) {
		w.complain(err)
		ended = true
	})
	w.until("a writer stalls", func() bool { return stalled || ended })
	return func() {
		c.detains = nil
		w.until("the writer ends", func() bool { return ended })
	}
}

// vouches asks every machine, as a client would that guessed each of the feeders, and reports whether any could say.
func (w *world) vouches(meter string, feeders ...string) (some bool) {
	for _, feeder := range feeders {
		for _, m := range w.running() {
			some = w.grantOn(m, feeder, meter)() || some
		}
	}
	return some
}

func (w *world) grantOn(m *machine, feeder, meter string) (open func() bool) {
	m.now(func() { m.askWhereabouts(feeder, meter, func(granted func() bool) { open = granted }) })
	w.until("a read check ends", func() bool { return open != nil })
	return open
}

func (w *world) awaitVouching(meter string, feeders ...string) {
	for _, feeder := range feeders {
		for deadline := w.now + time.Minute; !w.vouches(meter, feeder); w.runFor(200 * time.Millisecond) {
			if w.now > deadline {
				w.failf("the story is stuck before feeder %s can say where meter %s is", feeder, meter)
			}
		}
	}
}

func (w *world) splitAt(id cluster.RangeID, at keys.Key) cluster.RangeID {
	before := w.settled(id)
	w.insist(id, "a split begins", func(t *target) bool { return t.splitAt(at) })
	return w.rightOf(before)
}

func TestAQueryByMeterDoesWithoutTheDirectory(t *testing.T) {
	scriptSkipping(t, func(w *world) {
		w.splitAt(pointsRange, keys.Feeders("3", "3").Start)
		reader := w.newClient()
		read := func() { w.complain(w.await(func(then func(error)) { reader.query(byMeter("7"), then) })) }
		w.complain(w.write(w.clients[0], readingOn("1", "7")))
		w.awaitVouching("7", "1")
		read()
		reader.detains = func(call *route.Call) bool {
			return call.Method == protocol.MethodScan && routetest.Decode[protocol.ScanRequest](call.Request).Range == cluster.RootRange
		}
		read()
		w.complain(w.write(w.clients[0], readingOn("5", "7")))
		read()
	})
}

// One writer stalls at each stage in turn, and either dies there or goes on after the other.
func TestTwoWritersPutANewMeterOnTwoFeeders(t *testing.T) {
	scriptSkipping(t, func(w *world) {
		w.splitAt(pointsRange, keys.Feeders("3", "3").Start)
		for at := entryStage; at <= pointsStage; at++ {
			for _, home := range []bool{false, true} {
				meter := fmt.Sprint(at, home)
				if home {
					w.complain(w.write(w.clients[0], readingOn("0", meter)))
				}
				resume := w.stalledWrite(readingOn("1", meter), at)
				w.runFor(200 * time.Millisecond)
				w.vouches(meter, "0", "1", "5")
				w.complain(w.write(w.clients[0], readingOn("5", meter)))
				w.awaitVouching(meter, "5")
				w.vouches(meter, "0", "1")
				resume()
				w.awaitVouching(meter, "1", "5")
				w.vouches(meter, "0")
			}
		}
	})
}

func TestARecordIsNeverOlderThanThePointsThatItComesWith(t *testing.T) {
	scriptSkipping(t, func(w *world) {
		w.complain(w.write(w.clients[0], readingOn("1", "7")))
		w.awaitVouching("7", "1")
		open := w.grantOn(w.settled(pointsRange).leader, "5", "7")
		w.complain(w.write(w.clients[0], readingOn("5", "7")))
		open()
	})
}

func TestAMeterThatASplitHasCutIsLookedUp(t *testing.T) {
	scriptSkipping(t, func(w *world) {
		points := readingOn("1", "7")
		w.complain(w.write(w.clients[0], points))
		w.awaitVouching("7", "1")
		// The notice of feeder z sorts after the cut, and the point before it.
		w.splitAt(pointsRange, points[0].key().Next())
		w.complain(w.write(w.clients[0], readingOn("z", "7")))
		w.vouches("7", "1")
		w.awaitVouching("7", "z")

		w.complain(w.write(w.clients[0], readingOn("1", "8")))
		w.splitAt(cluster.RootRange, keys.First(string(keys.AppendDirectoryEntry(nil, readingOn("3", "8")[0].Key()))))
		w.complain(w.write(w.clients[0], readingOn("5", "8")))
		w.awaitVouching("8", "1", "5")
	})
}

// writeWithoutNotices leaves a record as a loss may.
func (w *world) writeWithoutNotices(points []point) {
	c := w.newClient()
	c.detains = func(call *route.Call) bool {
		if stageOf(call) != noticeStage {
			return false
		}
		pieces := routetest.Decode[protocol.WriteRequest](call.Request).Pieces
		w.after(0, func() {
			call.Deliver(w.now, routetest.Encode(&protocol.WriteReply{Results: make([]protocol.WriteResult, len(pieces))}))
			c.Wake()
		})
		return true
	}
	w.complain(w.write(c, points))
}

func TestADoubtedRecordIsProvenBeforeItIsVouchedFor(t *testing.T) {
	tellShaped(t, func(w *world) { calm(w); w.skipping, w.unproving = true, true }, func(w *world) {
		w.splitAt(pointsRange, keys.Feeders("3", "3").Start)
		for _, m := range w.machines {
			m.now(m.doubtRecords)
		}
		w.runFor(time.Second)
		meters := []string{"7", "8", "9"}
		for _, meter := range meters {
			w.writeWithoutNotices(readingOn("1", meter))
			w.writeWithoutNotices(readingOn("5", meter))
			w.vouches(meter, "1", "5")
		}
		w.blackout()
		w.unproving = false
		w.heal()
		w.underLoad(func() {
			w.complain(w.write(w.newClient(), readingOn("2", "8")))
			for _, meter := range meters {
				w.awaitVouching(meter, "1", "5")
			}
		})
	})
}

func TestARangeWithTooManyMovedMetersUsesTheDirectoryUntilItSplits(t *testing.T) {
	scriptSkipping(t, func(w *world) {
		var points []point
		name := func(i int) string { return fmt.Sprintf("%0*d", keys.MaxIDLength, i) }
		for i := range whereabouts.MaxBytes / keys.MaxIDLength * 2 / 3 {
			points = slices.Concat(points, readingOn("1", name(i)), readingOn("5", name(i)))
		}
		writer := w.newClient()
		writer.timeout = time.Minute
		w.complain(w.write(writer, points))
		if w.runFor(2 * time.Second); w.vouches(name(0), "1", "5") {
			w.failf("the record is not full")
		}
		w.splitAt(pointsRange, keys.Meter("5", name(2)).Start)
		w.awaitVouching(name(2), "5")
	})
}

// wipe empties some disks, and accepts the loss.
func (w *world) wipe(machines []*machine) {
	w.lossAccepted = true
	for _, m := range machines {
		m.stop(true)
		m.disk, m.lost = vfs.NewMemory(), true
		m.start()
	}
	clear(w.weather.cut)
	w.runFor(5 * time.Second)
	w.consent()
	w.heal()
}

// apart gives the points witnesses of their own, so that they and the directory can each lose a majority alone.
func (w *world) apart() {
	for _, m := range w.machines {
		m.unlucky = true
	}
	for _, from := range w.settled(pointsRange).witnesses {
		to := w.spare()
		to.unlucky = true
		w.replace(pointsRange, from, to, false)
	}
}

func TestNoRangeVouchesForAMeterWhoseEntriesWereLost(t *testing.T) {
	scriptSkipping(t, func(w *world) {
		w.apart()
		w.splitAt(pointsRange, keys.Feeders("3", "3").Start)
		root := w.settled(cluster.RootRange)
		majority := append(root.witnesses, root.leader)
		w.weather.cut.part(root.keepers, majority)
		w.until("an entry is saved on three seats", func() bool { return w.write(w.clients[0], readingOn("1", "7")) == nil })
		w.awaitVouching("7", "1")
		w.wipe(majority)

		w.until("the meter moves", func() bool { return w.write(w.clients[0], readingOn("5", "7")) == nil })
		for range 10 {
			w.vouches("7", "1", "5")
			w.runFor(300 * time.Millisecond)
		}
		w.sayResent()
		w.awaitVouching("7", "1")
		w.vouches("7", "5")
	})
}

// A loss takes a notice, whose writer has yet to send its points.
func TestALostNoticeIsSentAgain(t *testing.T) {
	scriptSkipping(t, func(w *world) {
		w.apart()
		w.complain(w.write(w.clients[0], readingOn("1", "7")))
		w.awaitVouching("7", "1")
		r := w.settled(pointsRange)
		majority := append(r.witnesses, r.leader)
		w.weather.cut.part(r.keepers, majority)
		resume := w.stalledWrite(readingOn("5", "7"), pointsStage)
		w.wipe(majority)
		if len(w.losses()) == 0 {
			w.complain(errors.New("the story is stuck before a loss"))
		}
		w.sayResent()
		w.awaitVouching("7", "1")
		resume()
		w.awaitVouching("7", "1", "5")
	})
}

func TestByDefaultAMovedMeterNeedsNoEarlierFeeder(t *testing.T) {
	tellShaped(t, func(w *world) { calm(w); w.skipping = false }, func(w *world) {
		right := w.splitAt(pointsRange, keys.Feeders("3", "3").Start)
		w.complain(w.write(w.clients[0], readingOn("5", "7")))
		writer := w.newClient()
		writer.detains = func(call *route.Call) bool {
			switch call.Method {
			case protocol.MethodLocate:
				return false
			case protocol.MethodLookUp:
				return routetest.Decode[protocol.ScanRequest](call.Request).Range != cluster.RootRange // which has just saved the entry
			case protocol.MethodWrite:
				return routetest.Decode[protocol.WriteRequest](call.Request).Pieces[0].Range == right
			default:
				return true
			}
		}
		if err := w.write(writer, readingOn("1", "7")); err != nil {
			w.failf("the meter could not move: %v", err)
		}
		if w.runFor(2 * time.Second); w.vouches("7", "1", "5") {
			w.failf("a range vouches, though it gets no notices")
		}
	})
}
