package sim

import (
	"bytes"
	"fmt"
	"math"
	"testing"
	"time"

	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/storage/vfs"
	"meterline/internal/wire/protocol"
)

// shutOut begins a write that only shuts out earlier ones of the points.
func (c *client) shutOut(points []point, then func(error)) {
	var builder batch.Builder
	for _, p := range points {
		builder.Add([]byte(p.Key()), p.time, math.MaxFloat64)
	}
	write := c.router.Write(c, &builder, writeTimeout)
	write.AsShutOut()
	c.run(write, writeTimeout, func() {}, func() { then(write.Err()) })
}

// filesNaming lists the files that have a text.
func (w *world) filesNaming(text string) (files []string) {
	for _, m := range w.running() {
		disk := m.disk.Clone()
		for _, name := range disk.Files() {
			if data, _ := vfs.ReadFile(disk, name); bytes.Contains(data, []byte(text)) {
				files = append(files, fmt.Sprint(m, "/", name))
			}
		}
	}
	return files
}

func TestNoLogHasTheKeysOfAWriteThatOnlyShutsOut(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		shut, saved := w.readingOf("1", "42"), w.readingOf("1", "42")
		shut[0].Channel, saved[0].Channel = "dialysis", "kettle"
		w.complain(w.await(func(then func(error)) { w.newClient().shutOut(shut, then) }))
		w.complain(w.write(w.newClient(), saved))
		if len(w.filesNaming("kettle")) == 0 {
			w.failf("the search does not find a key that was written")
		} else if files := w.filesNaming("dialysis"); len(files) > 0 {
			w.failf("the key is in %v", files)
		}
	})
}

func TestAShutOutHoldsThoughNoLogHasItsKeys(t *testing.T) {
	for _, story := range []string{"at once", "beside other writes", "under a new leader", "across a split", "left out"} {
		t.Run(story, func(t *testing.T) {
			script(t, func(w *world) {
				w.holdDice(true)
				c, other := w.clients[0], w.newClient()
				w.complain(w.write(other, w.readingOf("5", "42")))
				w.complain(w.write(c, w.readingOf("5", "42")))
				points := w.readingOf("5", "42")
				deliver := w.abandonWrite(c, points)
				pending := 0
				begin := func(act func([]point, func(error)), points []point) {
					pending++
					act(points, func(err error) { w.complain(err); pending-- })
				}
				if story == "across a split" {
					w.insist(pointsRange, "a split begins", (*target).split)
				}
				for i := 0; story == "beside other writes" && i < 4; i++ {
					begin(w.newClient().write, w.readingOf("5", "42"))
					begin(w.newClient().shutOut, w.readingOf("5", "42"))
				}
				if story != "left out" {
					begin(other.shutOut, points)
				}
				w.until("all end", func() bool { return pending == 0 })
				if story == "under a new leader" {
					old := w.settled(pointsRange).leader
					old.stop(true)
					w.runFor(3 * time.Second)
					old.start()
					w.requireHealth()
				}
				deliver()
				w.complain(w.await(func(then func(error)) { other.query(everything, then) }))
				landed := false
				for _, r := range other.answer {
					landed = landed || r.point == points[0]
				}
				if landed != (story == "left out") {
					w.failf("whether the abandoned write has landed: %v", landed)
				}
			})
		})
	}
}

// A correction with no feeder sends such a write to each of its meter's feeders that lacks the reading.
func TestACorrectionOnAnotherFeederLeavesAConsentStanding(t *testing.T) {
	tellShaped(t, calm, func(w *world) {
		w.complain(w.write(w.newClient(), w.readingOf("1", "42")))
		admin, request := w.newClient(), protocol.EraseRequest{Spans: []keys.Span{keys.Meter("1", "42")}, From: keys.MinTime, To: keys.MaxTime}
		ask := func() protocol.Ticket {
			erase := admin.router.GetTickets(admin, request, queryPatience)
			w.complain(w.finish(admin, erase))
			return erase.Tickets()[0].ID
		}
		asked := ask()
		if w.runFor(2 * protocol.MaxHold); ask() != asked {
			w.failf("the consent lapsed by itself")
		}
		w.complain(w.await(func(then func(error)) { w.newClient().shutOut(w.readingOf("1", "42"), then) }))
		if ask() != asked {
			w.failf("the consent lapsed, though no point was written")
		}
	})
}

// The correction itself goes to another range, and fails if this write does.
func TestAFullFormerFeederRefusesNoCorrection(t *testing.T) {
	tellShaped(t, calm, func(w *world) {
		shutOut := func(then func(error)) { w.newClient().shutOut(w.readingOf("1", "42"), then) }
		w.complain(w.write(w.newClient(), w.readingOf("1", "42")))
		w.complain(w.await(shutOut))
		for _, m := range w.running() {
			m.runShortOfSpace()
		}
		w.runFor(2 * time.Second)
		w.complain(w.await(shutOut))
	})
}
