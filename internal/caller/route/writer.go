package route

// maxIdleWriters bounds the pool of writers. Every range remembers each writer
// it has heard from, so reusing a few keeps those tables small.
const maxIdleWriters = 1024

// writer is an identity with one write outstanding. A range applies each
// sequence number at most once, and none below the greatest it has applied.
type writer struct {
	id, sequence uint64
}

func (r *Router) borrowWriter() *writer {
	r.mu.Lock()
	defer r.mu.Unlock()
	n := len(r.writers)
	if n == 0 {
		return &writer{id: max(1, r.rand.Uint64())}
	}
	w := r.writers[n-1]
	r.writers = r.writers[:n-1]
	return w
}

func (r *Router) newID() uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return max(1, r.rand.Uint64())
}

func (r *Router) returnWriter(w *writer) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.writers) == maxIdleWriters {
		r.writers = r.writers[1:]
	}
	r.writers = append(r.writers, w)
}
