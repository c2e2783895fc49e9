package deletes

import (
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"meterline/internal/node/replica/ordering"
	"meterline/internal/node/replica/rangestate"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// leader has a range of all keys, and applies nothing by itself.
type leader struct {
	queue    *Queue
	now      time.Duration
	state    rangestate.State
	inFlight []Write
	entries  []*rangestate.Change
}

func newLeader() *leader {
	l := &leader{now: time.Minute}
	l.state.Descriptor.Span = keys.Everything
	l.queue = NewQueue(l, rand.New(rand.NewPCG(1, 1)))
	return l
}

func (l *leader) State() *rangestate.State    { return &l.state }
func (l *leader) Queued() iter.Seq[Write]     { return func(func(Write) bool) {} }
func (l *leader) Proposed() iter.Seq[Write]   { return slices.Values(l.inFlight) }
func (l *leader) IsSettled() bool             { return true }
func (l *leader) HasFlushed(uint64) bool      { return false }
func (l *leader) AwaitsPins(func() bool) bool { return false }

func (l *leader) Fault(code protocol.Code, _ string) protocol.Fault {
	return protocol.Fault{Code: code}
}

func (l *leader) Propose(command *rangestate.Command) bool {
	l.entries = append(l.entries, command.Change)
	return true
}

type reply struct {
	protocol.WriteResult
	came bool
}

// call asks for a meter's ticket, or returns it.
func (l *leader) call(meter string, ticket protocol.Ticket) *reply {
	r := new(reply)
	request := &protocol.EraseRequest{Spans: []keys.Span{keys.Meter("7", meter)}, From: keys.MinTime, To: keys.MaxTime, Hold: protocol.MaxHold, Ticket: ticket}
	l.queue.Take(l.now, request, func(result protocol.WriteResult) { *r = reply{result, true} })
	l.queue.Advance(l.now)
	return r
}

func (l *leader) writeOf(meter string) Write {
	var points batch.Builder
	points.Add(keys.AppendSeries(nil, "7", meter, "kw"), 1, 1)
	points.Sort()
	encoded, _ := points.Encode(nil, 0, 1, 1<<10)
	return Write{ID: ordering.WriteID{Writer: 1}, QueuedAt: l.now, Points: encoded, Stores: true}
}

func TestAWriteWaitsForATicketAndThenVoidsIt(t *testing.T) {
	l := newLeader()
	ticket, w := l.call("1", 0).Ticket, l.writeOf("1")
	if !l.queue.Holds(l.now, w) || l.queue.Holds(l.now, l.writeOf("2")) {
		t.Fatal("the ticket does not hold just its own meter's writes")
	}
	if l.now += protocol.MaxHold; l.queue.Holds(l.now, w) {
		t.Fatal("the write waits on")
	}
	l.queue.NoteWrite(w)
	if r := l.call("1", ticket); r.Fault.Code != protocol.Overtaken || len(l.entries) > 0 {
		t.Errorf("the late delete got %+v", r)
	}
}

func TestATicketIsHandedOverOnceEarlierWritesAreApplied(t *testing.T) {
	l := newLeader()
	l.inFlight = []Write{l.writeOf("1")}
	r := l.call("1", 0)
	if r.came || l.call("2", 0).Ticket == 0 {
		t.Fatal("the write does not hold up just its own meter's ticket")
	}
	l.inFlight = nil
	if l.queue.Advance(l.now); r.Ticket == 0 {
		t.Error("the ticket never came")
	}
}

func TestDeletesAreAppliedOnceAndShareTheEntryAfterAPause(t *testing.T) {
	l := newLeader()
	ticket := l.call("1", 0).Ticket
	first := l.call("1", ticket)
	l.queue.Applied(l.now, true)
	if repeat := l.call("1", ticket); !first.came || !repeat.came || repeat.Fault.Code != protocol.OK {
		t.Fatalf("got %+v, and then %+v", first, repeat)
	}
	for _, meter := range []string{"2", "3"} {
		l.call(meter, l.call(meter, 0).Ticket)
	}
	if len(l.entries) != 1 {
		t.Fatalf("%d entries came before the pause ended", len(l.entries))
	}
	if l.queue.Advance(l.now + Pause); len(l.entries) != 2 || len(l.entries[1].Selections) != 2 {
		t.Errorf("the entries are %+v", l.entries)
	}
}

func TestLosingTheLeadLeavesOnlyAProposedDeleteUnknown(t *testing.T) {
	l := newLeader()
	proposed, next := l.call("1", l.call("1", 0).Ticket), l.call("2", l.call("2", 0).Ticket)
	if l.queue.Abandon(); proposed.Fault.Code != protocol.Unknown || next.Fault.Code != protocol.NotLeader {
		t.Errorf("got %v and %v", proposed.Fault.Code, next.Fault.Code)
	}
}

func TestDeletesWithLongNamesShareNoEntry(t *testing.T) {
	for length, want := range map[int]int{8: 4, keys.MaxChannelLength: 1} {
		q := newLeader().queue
		for range 16 {
			q.tickets = append(q.tickets, &ticket{state: returned, selects: &protocol.EraseRequest{
				Spans:    slices.Repeat([]keys.Span{keys.Meter("7", "1")}, protocol.MaxEraseSpans),
				Channels: slices.Repeat([]string{strings.Repeat("c", length)}, protocol.MaxEraseChannels),
			}})
		}
		if got := len(q.nextTogether()); got != want {
			t.Errorf("with names of %d bytes, %d deletes share an entry, want %d", length, got, want)
		}
	}
}
