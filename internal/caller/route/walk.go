package route

import (
	"cmp"
	"slices"
	"time"

	"meterline/internal/points/keys"
)

// findsAhead is how many ranges a Walk has confirmed at once.
const findsAhead = 64

// Walk finds every range, in key order. It begins on later ranges wherever the cache has their bounds.
type Walk struct {
	router *Router
	net    Network
	// finds ascend. The first is for the key at which the last range given out ended.
	finds []*Find
	wake  time.Duration
	err   error
}

// Walk prepares a walk. The driver calls Next until it has nothing, and then steps it unless it is Done.
func (r *Router) Walk(net Network) *Walk {
	w := &Walk{router: r, net: net}
	w.insert(0, keys.Everything.Start)
	return w
}

func (w *Walk) insert(i int, key keys.Key) {
	find := w.router.Find(w.net, key)
	find.onward, w.finds = true, slices.Insert(w.finds, i, find)
}

// Step advances the finds, and adds those that the cache has since shown to be needed.
func (w *Walk) Step(now time.Duration) {
	w.wake = now + maxSleep
	for i := 0; i < min(len(w.finds), findsAhead); i++ {
		find := w.finds[i]
		if find.Step(now); !find.Done() {
			w.wake = min(w.wake, find.Wake())
		}
		next := keys.Everything.End
		if i+1 < len(w.finds) {
			next = w.finds[i+1].key
		}
		if end := w.router.Lookup(find.key).Span.End; end.Less(next) {
			w.insert(i+1, end)
		}
	}
	// Those that were pushed back would otherwise run out of patience unattended.
	w.drop(min(len(w.finds), findsAhead), len(w.finds), nil)
}

func (w *Walk) drop(from, to int, cause error) {
	for _, find := range w.finds[from:to] {
		find.Close(cause)
	}
	w.finds = slices.Delete(w.finds, from, to)
}

// Next returns the next range, if it has been found.
func (w *Walk) Next() (Found, bool) {
	if w.Done() || !w.finds[0].Done() {
		return Found{}, false
	}
	if err := w.finds[0].Err(); err != nil {
		w.Close(err)
		return Found{}, false
	}
	found := w.finds[0].Found()
	end := found.Route.Span.End
	passed, begun := slices.BinarySearchFunc(w.finds, end, func(f *Find, key keys.Key) int { return f.key.Compare(key) })
	if w.drop(0, passed, nil); !begun && end.Less(keys.Everything.End) {
		w.insert(0, end)
	}
	w.wake = 0
	return found, true
}

// Wake implements Operation.
func (w *Walk) Wake() time.Duration { return w.wake }

// Done reports whether every range has been given out, or the walk has failed.
func (w *Walk) Done() bool { return len(w.finds) == 0 }

// Err says why the walk failed.
func (w *Walk) Err() error { return w.err }

// Close ends the walk.
func (w *Walk) Close(cause error) {
	if !w.Done() {
		first := w.finds[0]
		w.drop(0, len(w.finds), cause)
		w.err = cmp.Or(first.Err(), cause) // the first says what it was waiting for
	}
}
