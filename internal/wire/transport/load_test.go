package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// Callers cancel at random moments while the server restarts again and again.
// No caller may get another's bytes or a cut reply for a whole one, no write
// may run twice, and nothing that is reported as not sent may have run.
func TestPromisesHoldUnderLoadAndFaults(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, security Security) {
		const callers, each = 24, 250
		var runs [callers * each]atomic.Int32
		replyFor := func(id uint32) []byte { return noise()[id:][:1<<(id%19)] }
		config := ServerConfig{Security: security, Calls: func(_ context.Context, _ uint8, request []byte, reply *Reply) error {
			id := binary.LittleEndian.Uint32(request)
			runs[id].Add(1)
			if id%50 == 0 {
				time.Sleep(50 * time.Millisecond)
			}
			body := replyFor(id)
			if err := reply.Send(body[:len(body)/2]); err != nil {
				return err
			}
			return reply.Finish(body[len(body)/2:])
		}}
		n, pool := startNode(t, config), newPool(t, security)
		addr := n.addr

		var (
			outcomes [callers * each]error
			running  sync.WaitGroup
			whole    atomic.Int32
			restart  = make(chan struct{}, 1)
		)
		methodOf := func(id int) uint8 { return []uint8{read, write}[id%2] }
		for caller := range callers {
			running.Go(func() {
				random := rand.New(rand.NewPCG(1, uint64(caller)))
				for id := caller * each; id < (caller+1)*each; id++ {
					timeout := patience
					if random.IntN(3) == 0 {
						timeout = time.Duration(random.IntN(3000)) * time.Microsecond
					}
					ctx, cancel := context.WithTimeout(t.Context(), timeout)
					request := append(binary.LittleEndian.AppendUint32(nil, uint32(id)), noise()[:1<<random.IntN(17)]...)
					got, err := call(ctx, pool, addr, methodOf(id), request)
					if timeout == patience && ctx.Err() != nil {
						t.Errorf("call %d hung", id)
					}
					cancel()
					if want := replyFor(uint32(id)); !bytes.HasPrefix(want, got) || err == nil && len(got) != len(want) {
						t.Errorf("call %d got %d wrong bytes, %v", id, len(got), err)
					}
					if outcomes[id] = err; err != nil {
						time.Sleep(time.Millisecond)
					} else if whole.Add(1)%300 == 0 {
						restart <- struct{}{}
					}
				}
			})
		}
		go func() { running.Wait(); close(restart) }()
		restarts := 0
		for range restart {
			n.stop()
			n = startNodeAt(t, addr, config)
			restarts++
		}
		n.stop()

		for id, err := range outcomes {
			ran := runs[id].Load()
			if errors.Is(err, ErrNotSent) && ran > 0 || err == nil && ran == 0 || methodOf(id) == write && ran > 1 {
				t.Errorf("call %d ran %d times and ended with %v", id, ran, err)
			}
		}
		t.Logf("%d of %d calls were whole, over %d restarts", whole.Load(), len(outcomes), restarts)
		if restarts == 0 {
			t.Error("too few calls succeeded to test a restart")
		}
	})
}
