package sim

import (
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"time"
)

// random is one stream of draws. The network, the storm's schedule, each fault, each machine and each client have their own,
// so that a draw added to one moves no other. The world's is that of the shape, the story and the latest fault.
type random struct{ rand *rand.Rand }

// newStream returns the next stream of a kind. It depends only on the seed, and on how many of that kind came before.
func (w *world) newStream(kind string) random {
	w.streams[kind]++
	name := fnv.New64a()
	fmt.Fprint(name, kind, w.streams[kind])
	return random{rand.New(rand.NewPCG(w.seed, name.Sum64()))}
}

func (r random) chance(p float64) bool { return r.rand.Float64() < p }

func (r random) upTo(d time.Duration) time.Duration {
	return time.Duration(r.rand.Int64N(int64(d) + 1))
}

func (r random) fork() *rand.Rand { return rand.New(rand.NewPCG(r.rand.Uint64(), r.rand.Uint64())) }

func (r random) below(n int) int { return r.rand.IntN(n) }

// pick takes a random, or anything that has one.
func pick[T any](from interface{ below(int) int }, choices ...T) T {
	return choices[from.below(len(choices))]
}
