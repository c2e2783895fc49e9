package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meterline/internal/base/flow"
)

// outcome is a Receiver for a reply of one frame.
type outcome struct {
	frame  []byte
	report flow.Report
	ended  chan error
	// resume, if set, stops the session's reader until it is closed, as a paused process would.
	resume chan struct{}
}

func (o *outcome) Frame(frame []byte, report flow.Report) {
	if o.frame, o.report = frame, report; o.resume != nil {
		<-o.resume
	}
}

func (o *outcome) End(err error) { o.ended <- err }

func (o *outcome) await(t testing.TB) ([]byte, error) {
	t.Helper()
	if err := receive(t, o.ended); !errors.Is(err, io.EOF) {
		return nil, err
	}
	return o.frame, nil
}

func begin(pool *Pool, c *Call) *outcome {
	o, ok := c.Receiver.(*outcome)
	if !ok {
		o = new(outcome)
	}
	c.Receiver, o.ended = o, make(chan error, 1)
	pool.Start(c).Flush()
	return o
}

func small(pool *Pool, addr string, request []byte) *outcome {
	return begin(pool, &Call{Addr: addr, Method: read, Class: flow.Small, Request: request})
}

// intake takes every call, and answers each on a goroutine of its own, so that replies overtake each other.
type intake struct {
	answer func(*Reply)
	busy   atomic.Int64
}

func (i *intake) Admit(uint8, flow.Class, time.Duration) (bool, time.Duration) {
	return true, time.Duration(i.busy.Load())
}

func (i *intake) Take(calls []*Reply) {
	for _, call := range calls {
		go func() {
			i.answer(call)
			call.Flusher().Flush()
		}()
	}
}

func startTaking(t *testing.T, security Security, answer func(*Reply)) (*node, *Pool, *intake) {
	taker := &intake{answer: answer}
	return startNode(t, ServerConfig{Security: security, Calls: echo, Intake: taker}), newPool(t, security), taker
}

// noiseFor is the reply to a request that holds a size.
func noiseFor(request []byte) []byte {
	size := binary.LittleEndian.Uint32(request)
	return noise()[size:][:size]
}

func sized(size int) []byte { return binary.LittleEndian.AppendUint32(nil, uint32(size)) }

func answerNoise(r *Reply) { r.End(r.Queue(true, noiseFor(r.Request))) }

func TestSmallCallsShareOneConnectionAndLargeOnesAFew(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, security Security) {
		n, pool, _ := startTaking(t, security, answerNoise)
		for _, class := range []flow.Class{flow.Small, flow.Scan} {
			var callers sync.WaitGroup
			for caller := range 100 {
				callers.Go(func() {
					for i := range 24 {
						request := sized(1 + (caller+100*i)<<(i%6))
						got, err := begin(pool, &Call{Addr: n.addr, Method: read, Class: class, Request: request}).await(t)
						if !bytes.Equal(got, noiseFor(request)) {
							t.Errorf("asked for %d bytes, and got %d others: %v", len(noiseFor(request)), len(got), err)
						}
						Release(got)
					}
				})
			}
			if callers.Wait(); len(n.conns()) > 1+pool.maxBulk || class == flow.Small && len(n.conns()) > 1 {
				t.Errorf("%d connections after %s calls", len(n.conns()), class)
			}
		}
	})
}

func TestUnansweredCallsHoldUpNoOneAndFailAtTheEnd(t *testing.T) {
	for _, ending := range []string{"node", "pool", "drop"} {
		n, pool, _ := startTaking(t, Security{}, func(r *Reply) {
			if len(r.Request) > 0 {
				r.End(r.Queue(true, r.Request))
			}
		})
		var stuck []*outcome
		for range 16 {
			stuck = append(stuck, begin(pool, &Call{Addr: n.addr, Method: write}))
			if got, err := small(pool, n.addr, []byte("hi")).await(t); string(got) != "hi" {
				t.Fatalf("got %q, %v", got, err)
			}
		}
		map[string]func(){"node": n.stop, "pool": pool.Close, "drop": n.DropCalls}[ending]()
		for _, o := range stuck {
			if got, err := o.await(t); err == nil || errors.Is(err, ErrNotSent) {
				t.Errorf("%s: got %q, %v", ending, got, err)
			}
		}
		eventually(t, "the memory's return", func() bool { return n.memory.Load() == 0 })
	}
}

func TestABusyNodeSaysWhenToTryAgainAndKeepsTheSession(t *testing.T) {
	n, pool, taker := startTaking(t, Security{}, func(r *Reply) {
		r.Congested, r.Pause = true, flow.Memory
		answerNoise(r)
	})
	taker.busy.Store(int64(70 * time.Millisecond))
	_, err := begin(pool, &Call{Addr: n.addr, Method: write, Request: noise()[:1<<20]}).await(t)
	if busy, _ := errors.AsType[BusyError](err); busy.RetryAfter != 70*time.Millisecond || !errors.Is(err, ErrNotSent) {
		t.Errorf("got %v", err)
	}
	taker.busy.Store(0)
	o := small(pool, n.addr, sized(1))
	if _, err := o.await(t); err != nil || !o.report.Congested || o.report.Pause != flow.Memory || len(n.conns()) != 1 {
		t.Errorf("got %+v, %v, over %d connections", o.report, err, len(n.conns()))
	}
}

func TestStalledClientHoldsUpNoHandlerAndLittleMemory(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, security Security) {
		const size = 256 << 10
		calls := int64(400)
		if testing.Short() { // under the race detector, so many could outlast the time that a node waits for a stalled client
			calls = 100
		}
		var turn sync.Mutex
		var seen, most atomic.Int64
		var n *node
		var answer func(r *Reply)
		answer = func(r *Reply) {
			turn.Lock()
			defer turn.Unlock()
			if !r.DeferIfFull(func() { go answer(r) }) {
				answerNoise(r)
				r.Flusher().Flush()
			}
			most.Store(max(most.Load(), n.memory.Load()))
		}
		ready := make(chan struct{})
		n, pool, _ := startTaking(t, security, func(r *Reply) { <-ready; answer(r); seen.Add(1) })
		close(ready)
		resume := make(chan struct{})
		var outcomes []*outcome
		for range calls {
			outcomes = append(outcomes, begin(pool, &Call{Addr: n.addr, Method: read, Class: flow.Small, Request: sized(size), Receiver: &outcome{resume: resume}}))
		}
		eventually(t, "the handler", func() bool { return seen.Load() == calls })
		close(resume)
		for _, o := range outcomes {
			if got, err := o.await(t); !bytes.Equal(got, noiseFor(sized(size))) {
				t.Fatalf("a reply was garbled: %v", err)
			}
		}
		if most.Load() > 3<<20 {
			t.Errorf("the node held %d bytes", most.Load())
		}
	})
}

func TestUnhurriedCallsLeaveTogetherAndCanBeTakenBack(t *testing.T) {
	arrived, release := make(chan string, 10), make(chan struct{})
	n, pool, _ := startTaking(t, Security{}, func(r *Reply) {
		if arrived <- string(r.Request); string(r.Request) == "stuck" {
			<-release
		}
		r.End(r.Queue(true, r.Request))
	})
	defer close(release)
	unhurried := func(text string) (*Call, *outcome) {
		c := &Call{Addr: n.addr, Method: write, Request: []byte(text), Unhurried: true}
		return c, begin(pool, c)
	}
	stuck, _ := unhurried("stuck")
	receive(t, arrived)
	second, _ := unhurried("second")
	unsent := second.Withdraw() // unless this process was held up
	_, third := unhurried("third")
	if _, err := third.await(t); err != nil || stuck.Withdraw() {
		t.Errorf("behind a stuck call: %v", err)
	}
	var ran []string
	for len(arrived) > 0 {
		ran = append(ran, <-arrived)
	}
	if unsent && slices.Contains(ran, "second") {
		t.Error("a call that was taken back has run")
	}
}

type readOnly struct{ fullAccess }

func (readOnly) MayCall(method uint8) error {
	if method != read {
		return errors.New("may only read")
	}
	return nil
}

func TestForbiddenAndFaultingCallsFailAlone(t *testing.T) {
	mapped := mapPastTheEnd(t)
	security := Security{Admit: func(*http.Request) (Access, error) { return readOnly{}, nil }}
	n, pool, _ := startTaking(t, security, func(r *Reply) {
		if string(r.Request) == "fault" {
			r.End(r.Queue(true, r.Request, mapped[intactBytes-100:][:200]))
		} else {
			r.End(r.Queue(true, r.Request))
		}
	})
	_, forbidden := begin(pool, &Call{Addr: n.addr, Method: write}).await(t)
	_, fault := small(pool, n.addr, []byte("fault")).await(t)
	if got, _ := small(pool, n.addr, []byte("hi")).await(t); !errors.Is(forbidden, ErrDenied) || fault == nil || string(got) != "hi" || len(n.conns()) != 1 {
		t.Errorf("got %v, %v and %q", forbidden, fault, got)
	}
}

// FuzzReceive gives a client with one call out an arbitrary reply.
func FuzzReceive(f *testing.F) {
	f.Add(append(header{length: 2, kind: kindLast, id: 1}.append(nil), "hi"...))
	f.Add(header{kind: kindBusy, id: 1}.append(header{kind: kindData, id: 1}.append(nil)))
	f.Fuzz(func(t *testing.T, input []byte) {
		pool, o := newPool(t, Security{}), &outcome{ended: make(chan error, 2)}
		pool.Close()
		s := &session{pool: pool, pending: map[uint32]*Call{1: {Receiver: o}}}
		if s.receive(newFrameReader(bytes.NewReader(input))) == nil || len(o.ended)+len(s.pending) != 1 || !bytes.Contains(input, o.frame) {
			t.Errorf("the call ended %d times, with %q", len(o.ended), o.frame)
		}
	})
}
