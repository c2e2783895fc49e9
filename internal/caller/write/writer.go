package write

import (
	"sync"
	"sync/atomic"
	"time"

	"meterline/internal/caller/route"
)

// maxIdleIdentities bounds the pool. Every range remembers each writer
// it has heard from, so reusing a few keeps those tables small.
const maxIdleIdentities = 1024

// Writer begins a client's writes and deletes, and has what they leave each other. Any goroutine may use it.
type Writer struct {
	router    *route.Router
	gathering Gathering
	alarmed   alarmed
	// proofMeters is how many meters the next proof may take.
	proofMeters atomic.Int64

	mu sync.Mutex
	// idle is a stack, so that the next write fences one just abandoned.
	idle []*identity
}

// NewWriter returns one whose scattered writes go by way of gathering.
func NewWriter(router *route.Router, gathering Gathering) *Writer {
	return &Writer{router: router, gathering: gathering}
}

// Job is what all stages of one write share.
type Job struct {
	route.Env
	writer *Writer
	// Wanted, if set, returns an error once the write is to send no more.
	Wanted func() error
	// allowance is nil unless that gives the write more time.
	allowance *allowance
	// overload is the latest refusal for load that any stage has met, at overloadAt.
	overload   string
	overloadAt time.Duration
}

// NewJob returns that of a new operation.
func (r *Writer) NewJob(net route.Network) Job {
	return Job{Env: route.Env{Router: r.router, Net: net}, writer: r}
}

// identity is what ranges know as a writer. It has one write outstanding. A range applies each
// sequence number at most once, and none below the greatest it has applied.
type identity struct {
	ID, sequence uint64
}

func (r *Writer) borrow() *identity {
	r.mu.Lock()
	defer r.mu.Unlock()
	n := len(r.idle)
	if n == 0 {
		return &identity{ID: r.router.NewID()}
	}
	w := r.idle[n-1]
	r.idle = r.idle[:n-1]
	return w
}

func (r *Writer) giveBack(w *identity) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.idle) == maxIdleIdentities {
		r.idle = r.idle[1:]
	}
	r.idle = append(r.idle, w)
}
