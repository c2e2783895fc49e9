package sim

import (
	"errors"
	"math"
	"slices"
	"strconv"
	"testing"
	"time"

	"meterline/internal/caller/read"
	"meterline/internal/caller/write"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

var deleteOfAll = protocol.EraseRequest{Spans: allPoints.Spans, From: keys.MinTime, To: keys.MaxTime}

func (w *world) finish(c *client, erase *write.Erase) error {
	return w.await(func(then func(error)) { c.run(erase, math.MaxInt64/2, func() {}, func() { then(erase.Err()) }) })
}

// abandonDelete has a delete fail, with its calls held up. The function that it returns delivers them.
func (w *world) abandonDelete(c *client) (deliver func()) {
	deliver = w.holdBack(protocol.MethodDelete, true)
	if w.finish(c, c.router.Erase(c, deleteOfAll, queryPatience)) == nil {
		w.failf("the story is stuck before a delete fails")
	}
	w.ledger.writeOff()
	return deliver
}

func TestAnAbandonedDeleteSparesLaterWrites(t *testing.T) {
	script(t, func(w *world) {
		deliver := w.abandonDelete(w.newClient())
		w.complain(w.write(w.clients[0], w.spread()))
		deliver()
		w.readOften()
	})
}

func TestADeleteRunsOnceThoughItsSenderKnewAWrittenOffLog(t *testing.T) {
	script(t, func(w *world) {
		c := w.clients[0]
		w.rewindUnder(c)
		deliver := w.holdBack(protocol.MethodDelete, false)
		w.complain(w.finish(c, c.router.Erase(c, deleteOfAll, queryPatience)))
		w.complain(w.write(w.newClient(), w.spread()))
		w.runFor(time.Second)
		deliver()
		w.readOften()
	})
}

func TestTicketsStandUntilTheirSelectionIsWritten(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		w.settled(pointsRange)
		c, points := w.newClient(), w.spread()
		request := deleteOfAll
		request.From, request.To = points[0].time, points[0].time+1
		tickets := func() []write.Ticket {
			erase := c.router.GetTickets(c, request, queryPatience)
			w.complain(w.finish(c, erase))
			return erase.Tickets()
		}
		first := tickets()
		w.complain(w.write(w.clients[0], w.spread()))
		if tickets()[0].ID != first[0].ID {
			w.failf("a write of other times voided a ticket")
		}
		w.complain(w.write(w.clients[0], points))
		err := w.finish(c, c.router.UseTickets(c, request, first, queryPatience))
		if failure, ok := errors.AsType[*write.EraseError](err); !ok || failure.Touched || !errors.Is(err, write.ErrOvertaken) {
			w.failf("a void ticket gave: %v", err)
		}
		w.readOften()
	})
}

// Twenty admins delete beside a writer who never rests, and whose points they all select.
func TestDeletesStarveNeitherEachOtherNorWrites(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		w.ledger.beginErasure(read.Request{Spans: allPoints.Spans, From: keys.MinTime, To: keys.MaxTime})
		left, began := 20*3, w.now
		var write func(error)
		write = func(err error) {
			if w.complain(err); left > 0 {
				w.after(0, func() { w.clients[0].write(w.spread(), write) })
			}
		}
		write(nil)
		var remove func(c *client, request protocol.EraseRequest, times int)
		remove = func(c *client, request protocol.EraseRequest, times int) {
			erase := c.router.Erase(c, request, queryPatience)
			c.run(erase, math.MaxInt64/2, func() {}, func() {
				if w.complain(erase.Err()); times > 1 {
					w.after(0, func() { remove(c, request, times-1) })
				}
				left--
			})
		}
		for i := range 20 {
			request := deleteOfAll
			request.Channels = []string{"kw", strconv.Itoa(i)}
			remove(w.newClient(), request, 3)
		}
		if w.until("all have deleted", func() bool { return left == 0 }); w.now > began+5*time.Second {
			w.failf("the deletes took %v", w.now-began)
		}
	})
}

// A delete looks for replaced copies once it has its ticket. It must then see every write that does not void that.
func TestAReplacementThatIsBeingSyncedAtADeleteStaysReplaced(t *testing.T) {
	script(t, func(w *world) {
		w.complain(w.write(w.clients[0], w.spread())) // so that the next needs no directory entries
		w.holdDice(true)
		r, admin := w.quietRange(), w.newClient()
		w.complain(w.finish(admin, admin.router.GetTickets(admin, deleteOfAll, queryPatience)))
		w.runFor(protocol.MaxHold)
		log := r.leader.node.Log.Group(pointsRange)
		was, syncedFrom := log.Last(), w.now+300*time.Millisecond
		for _, m := range slices.Concat(r.keepers, r.witnesses) {
			m.stalledUntil = syncedFrom
		}
		w.clients[0].write(w.spread(), w.complain)
		w.until("the write is in the leader's log", func() bool { return log.Last() != was })
		if w.complain(w.finish(admin, admin.router.GetTickets(admin, deleteOfAll, queryPatience))); w.now < syncedFrom {
			w.failf("a ticket was given while a write to its selection was being synced")
		}
	})
}

func TestAnAbandonedWriteWithNoFeederIsShutOutForADelete(t *testing.T) {
	for _, story := range []string{"at once", "under a new leader", "with no delete"} {
		t.Run(story, func(t *testing.T) {
			script(t, func(w *world) {
				w.holdDice(true)
				// A meter that has had a feeder would need its sender again in any case.
				unnamed := func() []point { return w.readingOf("", "42") }
				stored := func() int {
					r := w.quietRange()
					return len(r.leader.readWithin(time.Second, r))
				}
				w.complain(w.write(w.clients[0], unnamed()))
				before := stored()
				late := unnamed()
				deliver := w.abandonWrite(w.clients[0], late)
				if admin := w.newClient(); story != "with no delete" {
					var named batch.Builder
					named.Add(keys.AppendSeries(nil, "9", late[0].Meter, late[0].Channel), late[0].time, 0)
					write := admin.router.Write(admin, &named, writeTimeout)
					w.complain(w.await(func(then func(error)) { admin.run(write, writeTimeout, func() {}, func() { then(write.Err()) }) }))
					nine := deleteOfAll
					nine.Spans = []keys.Span{keys.Feeders("9", "9")}
					w.complain(w.finish(admin, admin.router.Erase(admin, nine, queryPatience)))
				}
				if story == "under a new leader" {
					old := w.settled(pointsRange).leader
					old.stop(true)
					w.runFor(3 * time.Second)
					old.start()
					w.requireHealth()
				}
				if deliver(); (stored() > before) != (story == "with no delete") {
					w.failf("%d points were stored, and now %d", before, stored())
				}
				w.complain(w.write(w.clients[0], unnamed()))
			})
		})
	}
}

func TestATicketOutlastsTheDeleteOfItsCopiesBesideAWriter(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		defer w.writeWithoutRest()()
		c := w.newClient()
		tickets, copies := c.router.GetTickets(c, deleteOfAll, queryPatience), deleteOfAll
		copies.Spans = []keys.Span{keys.EmptyFeeder}
		w.complain(w.finish(c, tickets))
		w.complain(w.finish(c, c.router.Erase(c, copies, queryPatience)))
		w.complain(w.finish(c, c.router.UseTickets(c, deleteOfAll, tickets.Tickets(), queryPatience)))
	})
}
