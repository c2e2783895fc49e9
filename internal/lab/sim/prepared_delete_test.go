package sim

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"testing"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/caller/read"
	"meterline/internal/caller/write"
	"meterline/internal/lab/knownbug"
	"meterline/internal/node/replica"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// writeWithoutRest writes points that the story may delete, until stop is called.
func (w *world) writeWithoutRest() (stop func()) {
	w.complain(w.write(w.clients[0], w.spread()))
	w.ledger.beginErasure(read.Request{Spans: allPoints.Spans, From: keys.MinTime, To: keys.MaxTime})
	writing := true
	var write func(error)
	write = func(err error) {
		if w.complain(err); writing {
			w.after(0, func() { w.clients[0].write(w.spread(), write) })
		}
	}
	write(nil)
	return func() { writing = false }
}

// deleteAsAGateway gets the tickets for the question and again for the answer, and may renew none.
func (w *world) deleteAsAGateway(request protocol.EraseRequest, afterQuestion, beforeUse func()) {
	c := w.newClient()
	tickets := func() ([]write.Ticket, []protocol.Ticket) {
		erase := c.router.GetTickets(c, request, queryPatience)
		w.complain(w.finish(c, erase))
		var ids []protocol.Ticket
		for _, t := range erase.Tickets() {
			ids = append(ids, t.ID)
		}
		slices.Sort(ids)
		return erase.Tickets(), ids
	}
	tickets() // so that the question needs no search
	_, asked := tickets()
	afterQuestion()
	given, answered := tickets()
	if !slices.Equal(asked, answered) {
		w.failf("the consent has lapsed")
	}
	beforeUse()
	w.complain(w.finish(c, c.router.UseTickets(c, request, given, queryPatience)))
}

func deleteOfNothing(spans ...keys.Span) protocol.EraseRequest {
	return protocol.EraseRequest{Spans: spans, From: 1, To: 2}
}

func TestAConsentOutlastsAnotherDeleteInItsRange(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		defer w.writeWithoutRest()()
		other := w.newClient()
		w.complain(w.finish(other, other.router.GetTickets(other, deleteOfNothing(allPoints.Spans...), queryPatience)))
		w.runFor(protocol.MaxHold)
		w.deleteAsAGateway(deleteOfAll, func() {
			erase := other.router.Erase(other, deleteOfNothing(allPoints.Spans...), queryPatience)
			other.run(erase, math.MaxInt64/2, func() {}, func() { w.complain(erase.Err()) })
			w.runFor(100 * time.Millisecond)
		}, func() {})
	})
}

// A delete by meter has a ticket for the empty feeder, where its copies go first.
func TestAConsentOutlastsTheDeleteOfItsCopiesInAnotherRange(t *testing.T) {
	script(t, func(w *world) {
		w.splitAt(pointsRange, keys.EmptyFeeder.End)
		w.requireHealth()
		w.holdDice(true)
		defer w.writeWithoutRest()()
		c := w.newClient()
		w.deleteAsAGateway(deleteOfAll, func() {
			w.complain(w.finish(c, c.router.Erase(c, deleteOfNothing(keys.EmptyFeeder), queryPatience)))
		}, func() {})
	})
}

func TestASplitOrAHandOverWaitsForADeleteUnderWay(t *testing.T) {
	for name, change := range map[string]func(*replica.LedRange) bool{
		"split": func(r *replica.LedRange) bool { return r.SplitAt(keys.Feeders("3", "3").Start, 0) },
		"hand-over": func(r *replica.LedRange) bool {
			return slices.ContainsFunc(r.Members, func(m replica.Member) bool { return r.Transfer(m.ID) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			script(t, func(w *world) {
				w.holdDice(true)
				r, request := w.quietRange(), deleteOfNothing(allPoints.Spans...)
				w.deleteAsAGateway(request, func() {}, func() {
					r.order(change)
					w.runFor(200 * time.Millisecond)
				})
				// It does not wait for ever.
				c, began := w.newClient(), w.now
				for begun := false; !begun; begun = r.order(change) {
					if w.complain(w.finish(c, c.router.GetTickets(c, request, queryPatience))); w.now > began+5*time.Second {
						w.failf("questions keep it from beginning")
					}
					w.runFor(50 * time.Millisecond)
				}
			})
		})
	}
}

// Whenever the split is asked for, a delete is under way, but none is in between.
func TestOneDeleteAfterAnotherPutsOffNoSplitForGood(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		r, begun := w.quietRange(), false
		for began := w.now; !begun; w.runFor(300 * time.Millisecond) {
			if w.now > began+3*time.Second {
				w.failf("the split has yet to begin")
			}
			c := w.newClient()
			tickets := c.router.GetTickets(c, deleteOfNothing(allPoints.Spans...), queryPatience)
			w.complain(w.finish(c, tickets))
			begun = r.order(func(r *replica.LedRange) bool { return r.SplitAt(keys.Feeders("3", "3").Start, 0) })
		}
	})
}

// Each delete turns the write back, and by then another has a ticket.
func TestOverlappingDeletesHoldAWriteOnlyOnce(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		w.complain(w.write(w.clients[0], w.spread()))
		w.ledger.beginErasure(read.Request{Spans: allPoints.Spans, From: keys.MinTime, To: keys.MaxTime})
		deleting := true
		var remove func(c *client, request protocol.EraseRequest)
		remove = func(c *client, request protocol.EraseRequest) {
			erase := c.router.Erase(c, request, queryPatience)
			c.run(erase, math.MaxInt64/2, func() {}, func() {
				if w.complain(erase.Err()); deleting {
					w.after(0, func() { remove(c, request) })
				}
			})
		}
		for i := range 8 {
			request := deleteOfAll
			request.Channels = []string{"kw", strconv.Itoa(i)}
			remove(w.newClient(), request)
		}
		for range 20 {
			began := w.now
			if w.complain(w.write(w.clients[0], w.spread())); w.now > began+2*protocol.MaxHold {
				w.failf("a write took %v", w.now-began)
			}
		}
		deleting = false
	})
}

// A delete turns the write back once it has waited its second, and questions keep a ticket standing for its return.
func TestAWriteThatADeleteTurnsBackDoesNotWaitAnew(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		w.complain(w.write(w.clients[0], w.spread()))
		w.ledger.beginErasure(read.Request{Spans: allPoints.Spans, From: keys.MinTime, To: keys.MaxTime})
		asker, deleter, question, asking := w.newClient(), w.newClient(), deleteOfAll, true
		question.Channels = []string{"kw", "other"}
		var ask func()
		ask = func() {
			if asking {
				asker.run(asker.router.GetTickets(asker, question, queryPatience), math.MaxInt64/2, func() {}, func() { w.after(0, ask) })
			}
		}
		ask()
		w.runFor(100 * time.Millisecond)
		leader, took := w.settled(pointsRange).leader, time.Duration(0)
		began := leader.clock()
		w.clients[0].write(w.spread(), func(err error) { w.complain(err); took = leader.clock() - began })
		w.complain(w.finish(deleter, deleter.router.Erase(deleter, deleteOfAll, queryPatience)))
		w.until("the write ends", func() bool { return took > 0 })
		if asking = false; took < protocol.MaxHold || took >= 2*protocol.MaxHold {
			w.failf("the write took %v", took)
		}
	})
}

func TestWritesThatWaitedForADeleteGoAheadOfTheNext(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		w.complain(w.write(w.clients[0], w.spread()))
		w.ledger.beginErasure(read.Request{Spans: allPoints.Spans, From: keys.MinTime, To: keys.MaxTime})
		w.deleteAsAGateway(deleteOfAll, func() {}, func() {
			w.clients[0].write(w.spread(), w.complain)
			w.runFor(100 * time.Millisecond)
		})
		c, saved := w.newClient(), false
		w.after(20*time.Millisecond, func() { w.clients[0].write(w.spread(), func(err error) { saved = err == nil }) })
		if w.complain(w.finish(c, c.router.GetTickets(c, deleteOfAll, queryPatience))); !saved {
			w.failf("the next delete has a ticket before the writes have had their pause")
		}
	})
}

// calmWithTrueClocks is for stories that time a leader's own timers.
func calmWithTrueClocks(w *world) {
	calm(w)
	w.shape.clockRates = []float64{1}
}

// Another delete's questions keep writes waiting, so that one's second often ends just after a new question.
func TestANewQuestionComesAfterAWriteThatHasNearlyHadItsWait(t *testing.T) {
	tellShaped(t, calmWithTrueClocks, func(w *world) {
		w.holdDice(true)
		w.settled(pointsRange)
		defer w.writeWithoutRest()()
		other, asking := w.newClient(), true
		defer func() { asking = false }()
		var keepAsking func()
		keepAsking = func() {
			if asking {
				other.run(other.router.GetTickets(other, deleteOfAll, queryPatience), math.MaxInt64/2, func() {}, func() { w.after(50*time.Millisecond, keepAsking) })
			}
		}
		keepAsking()
		c := w.newClient()
		for i := range 15 {
			request := deleteOfAll
			request.Channels = []string{"kw", strconv.Itoa(i)}
			ask := func() protocol.Ticket {
				erase := c.router.GetTickets(c, request, queryPatience)
				w.complain(w.finish(c, erase))
				return erase.Tickets()[0].ID
			}
			asked := ask()
			// The story has gone on for up to a tenth of a second since the ticket came.
			if w.runFor(protocol.MaxHold / 10); ask() != asked {
				w.failf("consent %d has lapsed within a fifth of a second", i)
			}
		}
	})
}

// The same question is asked over and over, so writes are always waiting, and each goes ahead when it has had its second.
func TestAFreshConsentStandsAmongManyDeletesOfBusyKeys(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		defer w.writeWithoutRest()()
		c, question := w.newClient(), deleteOfAll
		w.complain(question.Fresh.Set(format.V5{}, true))
		ask := func(request protocol.EraseRequest) protocol.Ticket {
			erase := c.router.GetTickets(c, request, queryPatience)
			w.complain(w.finish(c, erase))
			return erase.Tickets()[0].ID
		}
		for end := w.now + 3*protocol.MaxHold; w.now < end; {
			if ask(question) != ask(deleteOfAll) {
				w.failf("a consent lapsed within its hold")
			}
		}
	})
}

// A new leader voids all tickets, and a gateway may renew none.
func TestKnownBugAFailedLeaderEndsAConsent(t *testing.T) {
	knownbug.Shows(t, symptomOf(t, calm, func(w *world) error {
		w.holdDice(true)
		r, c, request := w.quietRange(), w.newClient(), deleteOfNothing(allPoints.Spans...)
		asked := c.router.GetTickets(c, request, queryPatience)
		w.complain(w.finish(c, asked))
		r.leader.stop(true)
		return w.finish(c, c.router.UseTickets(c, request, asked.Tickets(), queryPatience))
	}))
}

// The answer comes as late as the manual allows, while others ask the same question.
func TestAFreshConsentWaitsForItsAnswerAmongManyDeletesOfBusyKeys(t *testing.T) {
	tellShaped(t, calmWithTrueClocks, func(w *world) { w.complain(w.answerBusyQuestionsAfter(protocol.MaxHold / 4)) })
}

func TestKnownBugASlowConsentLapsesOnBusyKeys(t *testing.T) {
	knownbug.Shows(t, symptomOf(t, calm, func(w *world) error { return w.answerBusyQuestionsAfter(3 * protocol.MaxHold) }))
}

func (w *world) answerBusyQuestionsAfter(delay time.Duration) error {
	w.holdDice(true)
	w.settled(pointsRange) // a change of leader ends a consent
	defer w.writeWithoutRest()()
	c, other, question, asking := w.newClient(), w.newClient(), deleteOfAll, true
	defer func() { asking = false }()
	w.complain(question.Fresh.Set(format.V5{}, true))
	ask := func(c *client, request protocol.EraseRequest, then func(protocol.Ticket)) {
		erase := c.router.GetTickets(c, request, queryPatience)
		c.run(erase, math.MaxInt64/2, func() {}, func() {
			w.complain(erase.Err())
			then(erase.Tickets()[0].ID)
		})
	}
	var keepAsking func()
	keepAsking = func() {
		if asking {
			ask(other, question, func(protocol.Ticket) { w.after(50*time.Millisecond, keepAsking) })
		}
	}
	keepAsking()
	for end := w.now + 3*protocol.MaxHold; w.now < end; {
		var asked, answered protocol.Ticket
		w.complain(w.await(func(then func(error)) {
			ask(c, question, func(id protocol.Ticket) {
				asked = id
				w.after(delay, func() { ask(c, deleteOfAll, func(id protocol.Ticket) { answered = id; then(nil) }) })
			})
		}))
		if answered != asked {
			return fmt.Errorf("a consent lapsed within %v", delay)
		}
	}
	return nil
}
