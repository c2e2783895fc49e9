package admin

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"meterline/internal/caller/backup"
	"meterline/internal/wire/auth"
	"meterline/internal/wire/transport"
)

// checksAtOnce bounds the parts that one gateway reads back for a backup.
const checksAtOnce = 4

// readers are the gateways that read a backup's files back, so that the nodes need not.
// One that fails is not asked again. With none left, the nodes do it.
type readers struct {
	crew     *crew
	security transport.Security
	rate     int64
	// free has a gateway's address once for each further part that it may take.
	free chan string
	// none is closed once working is empty.
	none    chan struct{}
	mu      sync.Mutex
	working map[string]bool
}

func (w *crew) findReaders(ctx context.Context, rate int64) *readers {
	security := w.client.remote.Pool.Security()
	gateways := gatewaysOf(ctx, security, w.Machines)
	r := &readers{
		crew: w, security: auth.OrGateway(security), rate: rate,
		free: make(chan string, checksAtOnce*len(gateways)), none: make(chan struct{}), working: map[string]bool{},
	}
	for _, addr := range slices.Repeat(gateways, checksAtOnce) {
		r.working[addr] = true
		r.free <- addr
	}
	if len(gateways) == 0 {
		close(r.none)
	}
	return r
}

// gatewaysOf returns those that have lately been in touch with the nodes that answer.
func gatewaysOf(ctx context.Context, security transport.Security, nodes []string) []string {
	const atOnce, patience = 64, 2 * time.Second
	named := make([][]string, len(nodes))
	var asking errgroup.Group
	asking.SetLimit(atOnce)
	for i, addr := range nodes {
		asking.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			return security.Request(ctx, http.MethodGet, addr, "/v1/queries", &struct{ Gateways *[]string }{&named[i]})
		})
	}
	_ = asking.Wait() // a gateway that is missed only leaves more to the others
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(named...))))
}

// copy has a node copy a part, which has been read back if it returns no error. All the steps are one
// task of the crew's, since a part that is mended is read anew, and parts must be read in the crew's order.
func (r *readers) copy(ctx context.Context, node string, task backup.Task) (backup.Result, error) {
	r.mu.Lock()
	task.Unread = len(r.working) > 0
	r.mu.Unlock()
	copied, err := r.crew.do(ctx, node, task)
	if err != nil || !copied.Unread {
		return copied, err
	}
	check := backup.Task{Action: backup.Check, Place: task.Place, Backup: task.Backup, Part: copied.Part, Rate: r.rate, Moving: task.Moving}
	if found, sound := r.check(ctx, check); sound {
		copied.Part.Holds = found.Extents
		return copied, nil
	}
	task.Unread = false
	mended, err := r.crew.do(ctx, node, task)
	mended.Moved += copied.Moved
	return mended, err
}

// check reports false if the part is damaged, or no gateway could tell.
func (r *readers) check(ctx context.Context, task backup.Task) (_ backup.Result, sound bool) {
	for {
		select {
		case <-ctx.Done():
			return backup.Result{}, false
		case <-r.none:
			return backup.Result{}, false
		case addr := <-r.free:
			if !r.works(addr) {
				continue
			}
			found, err := r.send(ctx, addr, task)
			if err == nil || errors.Is(err, backup.ErrDamaged) {
				r.free <- addr
				return found, err == nil
			}
			r.dismiss(addr)
		}
	}
}

func (r *readers) works(addr string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.working[addr]
}

func (r *readers) dismiss(addr string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.working[addr] && len(r.working) == 1 {
		close(r.none)
	}
	delete(r.working, addr)
}

// send waits for as long as the gateway shows that it is working.
func (r *readers) send(ctx context.Context, addr string, task backup.Task) (backup.Result, error) {
	request, err := json.Marshal(task)
	if err != nil {
		return backup.Result{}, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(backup.Silence, cancel)
	defer silence.Stop()
	answer, err := r.security.Send(ctx, http.MethodPut, addr, backup.CheckPath, bytes.NewReader(request))
	if err != nil {
		return backup.Result{}, err
	}
	defer answer.Close()
	for lines := bufio.NewReader(answer); ; silence.Reset(backup.Silence) {
		line, err := lines.ReadBytes('\n')
		if err != nil {
			return backup.Result{}, err
		}
		switch frame := line[:len(line)-1]; string(frame) {
		case backup.Moving:
			task.Moving()
		case backup.Waiting:
		default:
			return backup.DecodeOutcome(frame)
		}
	}
}
