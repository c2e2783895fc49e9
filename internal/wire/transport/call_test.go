package transport

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"
)

func TestFramesArriveAsSent(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, security Security) {
		type script struct {
			request []byte
			frames  [][][]byte
			finish  bool
		}
		var current atomic.Pointer[script]
		n := startNode(t, ServerConfig{Security: security, Calls: func(_ context.Context, method uint8, request []byte, reply *Reply) (err error) {
			s := current.Load()
			if method != write || !bytes.Equal(request, s.request) {
				return errors.New("the request changed on the way")
			}
			for i, parts := range s.frames {
				if s.finish && i == len(s.frames)-1 {
					return reply.Finish(parts...)
				}
				err = errors.Join(err, reply.Send(parts...))
			}
			return err
		}})
		pool := newPool(t, security)
		edges := []int{0, 1, smallestBuffer, readBufferBytes, tlsRecordBytes, tlsBatchBytes, 300 << 10}
		part := rapid.Custom(func(t *rapid.T) []byte {
			size := rapid.SampledFrom(edges).Draw(t, "edge") + rapid.IntRange(-headerBytes-1, 1).Draw(t, "off")
			return noise()[rapid.IntRange(0, 999).Draw(t, "start"):][:max(size, 0)]
		})
		// Drawing through a pointer keeps rapid from printing megabytes.
		scripts := rapid.Custom(func(t *rapid.T) func() *script {
			s := &script{part.Draw(t, "request"), rapid.SliceOfN(rapid.SliceOfN(part, 0, 4), 0, 4).Draw(t, "frames"), rapid.Bool().Draw(t, "finish")}
			return func() *script { return s }
		})
		rapid.Check(t, func(t *rapid.T) {
			s := scripts.Draw(t, "script")()
			current.Store(s)
			stream, err := pool.Call(t.Context(), n.addr, write, s.request)
			if err != nil {
				t.Fatal(err)
			}
			defer stream.Close()
			for i, parts := range s.frames {
				if frame, err := stream.Recv(); err != nil || !bytes.Equal(frame, slices.Concat(parts...)) {
					t.Fatalf("frame %d: %d bytes, %v", i, len(frame), err)
				}
			}
			if _, err := stream.Recv(); err != io.EOF { //nolint:errorlint // must be bare
				t.Fatalf("the stream ended with %v", err)
			}
		})
		if got := len(n.conns()); got != 1 {
			t.Errorf("calls in turn used %d connections", got)
		}
	})
}

func TestHandlerErrorFollowsItsFrames(t *testing.T) {
	n := startNode(t, ServerConfig{Calls: func(_ context.Context, _ uint8, request []byte, reply *Reply) error {
		return errors.Join(reply.Send(request), io.EOF)
	}})
	got, err := call(t.Context(), newPool(t, Security{}), n.addr, read, []byte("half"))
	if string(got) != "half" || err == nil || errors.Is(err, io.EOF) || errors.Is(err, ErrNotSent) || !strings.Contains(err.Error(), n.addr) {
		t.Fatalf("got %q, %v", got, err)
	}
}

// waitingNode echoes, except that after "wait" it reports why its context ended.
func waitingNode(t *testing.T, security Security) (*node, <-chan error) {
	ended := make(chan error, 1)
	return startNode(t, ServerConfig{Security: security, Calls: func(ctx context.Context, _ uint8, request []byte, reply *Reply) error {
		if string(request) != "wait" {
			return reply.Finish(request)
		}
		_ = reply.Send()
		<-ctx.Done()
		ended <- ctx.Err()
		return ctx.Err()
	}}), ended
}

func startWaiting(ctx context.Context, t *testing.T, pool *Pool, addr string) *Stream {
	t.Helper()
	stream, err := pool.Call(ctx, addr, read, []byte("wait"))
	must(t, err)
	t.Cleanup(stream.Close)
	_, err = stream.Recv()
	must(t, err)
	return stream
}

func TestASessionThatNeverAnswersIsReplaced(t *testing.T) {
	n := startNode(t, ServerConfig{Calls: func(_ context.Context, _ uint8, request []byte, reply *Reply) error {
		if string(request) == "ignore" {
			_ = reply.Send()
			<-t.Context().Done()
		}
		return reply.Finish(request)
	}})
	pool := newPool(t, Security{})
	ignored := func(ctx context.Context) *Stream {
		stream, err := pool.Call(ctx, n.addr, write, []byte("ignore"))
		must(t, err)
		t.Cleanup(stream.Close)
		_, err = stream.Recv()
		must(t, err)
		return stream
	}
	pingOften := func() {
		for i := range 2 * maxPings {
			pool.watch(now() + time.Duration(i+1)*watchEvery)
		}
	}
	endless := ignored(t.Context())
	pingOften()
	if mustEcho(t, pool, n.addr, write); len(n.conns()) != 1 {
		t.Fatal("a session was given up for a call that has no deadline")
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	ignored(ctx)
	<-ctx.Done()
	time.Sleep(watchEvery + 10*time.Millisecond)
	pingOften()
	ended := make(chan error, 1)
	go func() { _, err := endless.Recv(); ended <- err }()
	if err := receive(t, ended); err == nil {
		t.Fatal("the call was answered")
	}
	if mustEcho(t, pool, n.addr, write); len(n.conns()) != 2 {
		t.Errorf("%d connections were made", len(n.conns()))
	}
}

func TestCancellingReachesTheHandlerAndKeepsTheConnection(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, security Security) {
		n, ended := waitingNode(t, security)
		pool := newPool(t, security)
		for _, byContext := range []bool{true, false, true} {
			ctx, cancel := context.WithCancel(t.Context())
			stream := startWaiting(ctx, t, pool, n.addr)
			if byContext {
				cancel()
			} else {
				stream.Close()
			}
			if err := receive(t, ended); !errors.Is(err, context.Canceled) {
				t.Fatalf("the handler saw %v", err)
			}
			if _, err := stream.Recv(); errors.Is(err, context.Canceled) != byContext || err == nil {
				t.Fatalf("the caller saw %v", err)
			}
			cancel()
			mustEcho(t, pool, n.addr, write)
		}
		if got := len(n.conns()); got != 1 {
			t.Errorf("used %d connections", got)
		}
	})
}

func TestClosingEitherEndStopsACall(t *testing.T) {
	for name, closeOne := range map[string]func(*Pool, *node){
		"pool":   func(p *Pool, _ *node) { p.Close() },
		"server": func(_ *Pool, n *node) { n.stop() },
	} {
		t.Run(name, func(t *testing.T) {
			n, ended := waitingNode(t, Security{})
			pool := newPool(t, Security{})
			stream := startWaiting(t.Context(), t, pool, n.addr)
			closeOne(pool, n)
			_ = receive(t, ended)
			if _, err := stream.Recv(); err == nil || errors.Is(err, io.EOF) || errors.Is(err, ErrNotSent) {
				t.Errorf("the running call ended with %v", err)
			}
			if _, err := call(t.Context(), pool, n.addr, write, nil); !errors.Is(err, ErrNotSent) {
				t.Errorf("a later call ended with %v", err)
			}
		})
	}
}

func TestHandlerGetsTheDeadline(t *testing.T) {
	seen := make(chan time.Time, 1)
	n := startNode(t, ServerConfig{Calls: func(ctx context.Context, _ uint8, _ []byte, _ *Reply) error {
		deadline, _ := ctx.Deadline()
		seen <- deadline
		return nil
	}})
	pool := newPool(t, Security{})
	want := time.Now().Add(time.Minute)
	ctx, cancel := context.WithDeadline(t.Context(), want)
	defer cancel()
	_, err := call(ctx, pool, n.addr, write, nil)
	must(t, err)
	if got := receive(t, seen); got.After(want) || got.Before(want.Add(-patience)) {
		t.Errorf("the handler's deadline is %v early", want.Sub(got))
	}
	_, err = call(t.Context(), pool, n.addr, write, nil)
	must(t, err)
	if got := receive(t, seen); !got.IsZero() {
		t.Errorf("a call without a deadline got %v", got)
	}
}

// rawCall is a caller that never sends a cancellation, like one behind a partition.
func rawCall(t *testing.T, addr string, security Security, within time.Duration, request string) *frameReader {
	conn, _, err := security.dial(t.Context(), addr, callsPath)
	must(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	must(t, conn.writeJoined(append(header{length: len(request), kind: kindCall, method: write, clock: now() + within}.append(nil), request...)))
	frames := newFrameReader(conn)
	return &frames
}

func TestServerEnforcesTheDeadlineByItself(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, security Security) {
		n, ended := waitingNode(t, security)
		if h, err := rawCall(t, n.addr, security, 0, "wait").next(); err != nil || h.kind != kindExpired {
			t.Errorf("a request read after its deadline got %v, %v", h, err)
		}
		rawCall(t, n.addr, security, 2*time.Second, "wait")
		if err := receive(t, ended); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("the handler saw %v", err)
		}
	})
}

func TestPooledConnectionsSurviveARestart(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, security Security) {
		config := ServerConfig{Security: security, Calls: echo}
		n, pool := startNode(t, config), newPool(t, security)
		for _, method := range []uint8{read, write} {
			var streams []*Stream
			for range 5 {
				streams = append(streams, startWaiting(t.Context(), t, pool, n.addr))
			}
			for _, stream := range streams {
				stream.Close()
			}
			n.stop()
			n = startNodeAt(t, n.addr, config)
			mustEcho(t, pool, n.addr, method)
		}
	})
}

func TestAWriteIsNeverSentTwice(t *testing.T) {
	var runs atomic.Int32
	n := startNode(t, ServerConfig{Calls: func(_ context.Context, _ uint8, request []byte, reply *Reply) error {
		if string(request) == "crash" {
			runs.Add(1)
			return reply.session.out.wire.Close()
		}
		return reply.Finish(request)
	}})
	pool := newPool(t, Security{})
	mustEcho(t, pool, n.addr, write)
	if _, err := call(t.Context(), pool, n.addr, write, []byte("crash")); err == nil || errors.Is(err, ErrNotSent) || runs.Load() != 1 {
		t.Fatalf("ran %d times, and ended with %v", runs.Load(), err)
	}
}

func TestStalledReaderHoldsUpNoOne(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, security Security) {
		stopped := make(chan error, 1)
		n := startNode(t, ServerConfig{Security: security, Calls: func(_ context.Context, _ uint8, request []byte, reply *Reply) error {
			for string(request) == "wait" {
				if err := reply.Send(noise()[:1<<20]); err != nil {
					stopped <- err
					return err
				}
			}
			return reply.Finish(request)
		}})
		pool := newPool(t, security)
		stalled := startWaiting(t.Context(), t, pool, n.addr)
		for range 100 {
			mustEcho(t, pool, n.addr, read)
		}
		stalled.Close()
		_ = receive(t, stopped)
	})
}

const intactBytes = 256 << 10

// mapPastTheEnd returns a mapping twice as long as its file, as after a truncation.
func mapPastTheEnd(t *testing.T) []byte {
	file, err := os.Create(filepath.Join(t.TempDir(), "segment"))
	must(t, err)
	defer file.Close()
	must(t, file.Truncate(intactBytes))
	mapped, err := unix.Mmap(int(file.Fd()), 0, 2*intactBytes, unix.PROT_READ, unix.MAP_SHARED)
	must(t, err)
	t.Cleanup(func() { _ = unix.Munmap(mapped) })
	return mapped
}

func TestMemoryFaultFailsOnlyItsCall(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, security Security) {
		mapped := mapPastTheEnd(t)
		parts := map[string][]byte{"small": mapped[intactBytes:][:100], "large": mapped[intactBytes:], "half": mapped, "hello": []byte("hello")}
		n := startNode(t, ServerConfig{Security: security, Calls: func(_ context.Context, _ uint8, request []byte, reply *Reply) error {
			_ = reply.Send(parts[string(request)]) // ignoring the error must not give a clean end
			return nil
		}})
		pool := newPool(t, security)
		for _, name := range []string{"small", "large", "half"} {
			if got, err := call(t.Context(), pool, n.addr, read, []byte(name)); err == nil || len(got) > 0 {
				t.Errorf("%s: got %d bytes, %v", name, len(got), err)
			}
			mustEcho(t, pool, n.addr, read)
		}
	})
}

func TestHandlerPanicEndsTheProcess(t *testing.T) {
	const inChild = "TRANSPORT_TEST_PANIC"
	if os.Getenv(inChild) != "" {
		n := startNode(t, ServerConfig{Calls: func(context.Context, uint8, []byte, *Reply) error { panic("our bug") }})
		_, _ = call(t.Context(), newPool(t, Security{}), n.addr, read, nil)
		time.Sleep(patience)
		return
	}
	child := exec.Command(os.Args[0], "-test.run="+t.Name())
	child.Env = append(os.Environ(), inChild+"=1")
	if output, err := child.CombinedOutput(); err == nil || !bytes.Contains(output, []byte("panic: our bug")) {
		t.Errorf("the process ended with %v: %s", err, output)
	}
}
