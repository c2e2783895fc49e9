package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
)

// outcome gets a brief call's reply, or nil if it was declined.
type outcome chan []byte

func (o outcome) Answered(frame []byte) { o <- frame }
func (o outcome) Declined()             { o <- nil }

// brief returns nil if the call could not be shared.
func brief(pool *Pool, addr string, method uint8, request []byte) outcome {
	o := make(outcome, 1)
	shared := pool.QueueBrief(addr, method, request, o)
	if shared == nil {
		return nil
	}
	shared.Push()
	return o
}

// eachBrief answers every call on a goroutine of its own, so that replies overtake each other.
func eachBrief(answer func(request []byte, reply BriefReply)) BriefHandler {
	return func(calls []BriefCall) {
		for _, call := range calls {
			request := bytes.Clone(call.Request)
			go func() {
				answer(request, call.Reply)
				call.Reply.Flush()
			}()
		}
	}
}

// noiseFor is the reply to a request that holds a size.
func noiseFor(request []byte) []byte {
	size := binary.LittleEndian.Uint32(request)
	return noise()[size:][:size]
}

func sized(size int) []byte { return binary.LittleEndian.AppendUint32(nil, uint32(size)) }

var answerNoise = eachBrief(func(request []byte, reply BriefReply) { reply.Answer(noiseFor(request)) })

func startSharing(t *testing.T, security Security, briefs BriefHandler) (*node, *Pool) {
	n := startNode(t, ServerConfig{Security: security, Calls: echo, Briefs: briefs})
	pool := newPool(t, security)
	mustEcho(t, pool, n.addr, read)
	return n, pool
}

func TestBriefCallsShareOneConnection(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, security Security) {
		n, pool := startSharing(t, security, answerNoise)
		var callers sync.WaitGroup
		for caller := range 12 {
			callers.Go(func() {
				for i := range 200 {
					request := sized(1 + (caller+12*i)<<(i%6))
					if got := <-brief(pool, n.addr, read, request); !bytes.Equal(got, noiseFor(request)) {
						t.Errorf("asked for %d bytes, and got %d others", len(noiseFor(request)), len(got))
					} else {
						Release(got)
					}
				}
			})
		}
		callers.Wait()
		if len(n.conns()) != 1 {
			t.Errorf("%d connections", len(n.conns()))
		}
		mustEcho(t, pool, n.addr, read)
	})
}

func TestNothingIsSharedWithAnOlderNode(t *testing.T) {
	n, pool := startSharing(t, Security{}, nil)
	for range 2 {
		if brief(pool, n.addr, read, sized(1)) != nil {
			t.Fatal("a brief call was sent")
		}
		mustEcho(t, pool, n.addr, read)
	}
}

func TestUnansweredBriefCallsHoldUpNoOneAndAreDeclinedAtTheEnd(t *testing.T) {
	for _, ending := range []string{"node", "pool", "sweep"} {
		n, pool := startSharing(t, Security{}, eachBrief(func(request []byte, reply BriefReply) {
			if len(request) > 0 {
				reply.Answer(request)
			}
		}))
		var stuck []outcome
		for range 4 * holdAbove {
			stuck = append(stuck, brief(pool, n.addr, read, nil))
			if got := receive(t, brief(pool, n.addr, read, []byte("hi"))); string(got) != "hi" {
				t.Fatalf("got %q", got)
			}
		}
		switch ending {
		case "node":
			n.stop()
		case "pool":
			pool.Close()
		case "sweep":
			before := now()
			receive(t, brief(pool, n.addr, read, []byte("still in use")))
			pool.sweep(before)
		}
		for _, o := range stuck {
			if got := receive(t, o); got != nil {
				t.Errorf("%s: got %q", ending, got)
			}
		}
	}
}

func TestSilentSharedConnectionIsPassedOverAndThenReplaced(t *testing.T) {
	t.Parallel()
	var silent atomic.Bool
	silent.Store(true)
	n, pool := startSharing(t, Security{}, func(calls []BriefCall) {
		if !silent.Load() {
			answerNoise(calls)
		}
	})
	first := brief(pool, n.addr, read, sized(1))
	eventually(t, "doubt", func() bool { return brief(pool, n.addr, read, sized(1)) == nil })
	mustEcho(t, pool, n.addr, read)
	silent.Store(false)
	var next outcome
	eventually(t, "a new connection", func() bool {
		next = brief(pool, n.addr, read, sized(1))
		return next != nil
	})
	if old, fresh := receive(t, first), receive(t, next); old != nil || fresh == nil {
		t.Errorf("got %q and %q", old, fresh)
	}
}

// blocked is a caller that stops its connection's reader, as a paused process would.
type blocked struct {
	outcome
	resume chan struct{}
}

func (b blocked) Answered(frame []byte) {
	<-b.resume
	b.outcome.Answered(frame)
}

func TestStalledClientHoldsUpNoHandlerAndLittleMemory(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, security Security) {
		const calls, size = 400, 256 << 10
		var handled atomic.Int64
		n, pool := startSharing(t, security, func(calls []BriefCall) {
			for _, call := range calls {
				call.Reply.Answer(noiseFor(call.Request))
				call.Reply.Flush()
				handled.Add(1)
			}
		})
		caller := blocked{make(outcome, calls), make(chan struct{})}
		var shared *Shared
		for range calls {
			shared = pool.QueueBrief(n.addr, read, sized(size), caller)
		}
		shared.Push()
		eventually(t, "the handler", func() bool { return handled.Load() == calls })
		close(caller.resume)
		answered := 0
		for range calls {
			if got := receive(t, caller.outcome); got != nil {
				if answered++; !bytes.Equal(got, noiseFor(sized(size))) {
					t.Fatal("a reply was garbled")
				}
			}
		}
		if answered == 0 || answered > calls/2 {
			t.Errorf("%d of %d replies were kept", answered, calls)
		}
		if receive(t, brief(pool, n.addr, read, sized(size))) == nil || len(n.conns()) != 1 {
			t.Error("the connection did not recover")
		}
	})
}

type readOnly struct{ fullAccess }

func (readOnly) MayCall(method uint8) error {
	if method != read {
		return errors.New("may only read")
	}
	return nil
}

func TestForbiddenAndFaultingBriefCallsAreDeclined(t *testing.T) {
	mapped := mapPastTheEnd(t)
	security := Security{Admit: func(*http.Request) (Access, error) { return readOnly{}, nil }}
	n, pool := startSharing(t, security, eachBrief(func(request []byte, reply BriefReply) {
		if string(request) == "fault" {
			reply.Answer(request, mapped[intactBytes-100:][:200])
		} else {
			reply.Answer(request)
		}
	}))
	got := fmt.Sprintf("%q %q %q", receive(t, brief(pool, n.addr, write, []byte("forbidden"))),
		receive(t, brief(pool, n.addr, read, []byte("fault"))), receive(t, brief(pool, n.addr, read, []byte("hi"))))
	if got != `"" "" "hi"` {
		t.Error(got)
	}
}

func FuzzServeBriefs(f *testing.F) {
	f.Add(header{kind: kindBrief, clock: 2}.append(append(header{length: 2, kind: kindBrief, clock: 1}.append(nil), "hi"...)))
	f.Add(header{kind: kindCall}.append(header{kind: kindBrief}.append(nil)))
	f.Add(header{length: maxBriefRequestBytes + 1, kind: kindBrief}.append(nil))
	f.Fuzz(func(t *testing.T, input []byte) {
		server := NewServer(ServerConfig{Calls: echo, MaxRequestMemory: 1 << 16, Briefs: func(calls []BriefCall) {
			for _, call := range calls {
				if len(call.Request) > maxBriefRequestBytes || !bytes.Contains(input, call.Request) {
					t.Errorf("%q was handled", call.Request)
				}
			}
		}})
		serveCalls(context.Background(), server, newWire(&socket{Conn: &scriptedConn{in: bytes.NewReader(input)}}), fullAccess{})
	})
}
