package route

import "time"

// NewID returns a random number other than zero.
func (r *Router) NewID() uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return max(1, r.rand.Uint64())
}

// Chance returns a random number from 0 up to 1.
func (r *Router) Chance() float64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.rand.Float64()
}

// UpTo returns a random time that is less than limit.
func (r *Router) UpTo(limit time.Duration) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return time.Duration(r.rand.Int64N(int64(limit)))
}
