package read

import (
	"slices"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"
)

const (
	// A guess of more feeders than maxGuess is not kept.
	maxGuess = 8
	// A generation ends at maxGuesses meters, about 35 MB, or at maxPlaces lists of feeders.
	maxGuesses, maxPlaces = 1 << 20, 1 << 16
	// A feeder's meters are learnt from its next answer once it has had missesToLearn of the last missWindow misses.
	missesToLearn, missWindow = 3, 1024
)

// guess is where a meter was last found. It only decides what is asked first.
type guess struct {
	feeders []string
	// unsure means that their ranges could not say whether that was all.
	unsure bool
}

// guesses maps meters to their feeders. When recent fills up it replaces
// older, so that meters in use stay and the rest fade.
type guesses struct {
	mu            sync.Mutex
	recent, older generation
	// misses counts, by feeder, the meters that had no guess.
	misses map[string]int
	missed int
	// vouched means that some range has said where a meter is. Until then, all guesses are unsure.
	vouched bool
}

// generation has no pointer for each meter, so the collector need not read it.
type generation struct {
	// meters maps a hash to a place, twice over plus one if it is unsure.
	meters map[uint64]uint32
	places [][]string
	named  map[string]uint32
}

func (g *generation) get(hash uint64) (guess, bool) {
	at, ok := g.meters[hash]
	if !ok {
		return guess{}, false
	}
	return guess{feeders: g.places[at/2], unsure: at%2 == 1}, true
}

// place returns a guess as the recent generation holds it.
func (g *guesses) place(found guess) uint32 {
	r := &g.recent
	if r.meters == nil || len(r.meters) >= maxGuesses || len(r.places) >= maxPlaces {
		g.recent, g.older = generation{meters: map[uint64]uint32{}, named: map[string]uint32{}}, g.recent
	}
	name := strings.Join(found.feeders, "\x00")
	at, ok := r.named[name]
	if !ok {
		name, at = strings.Clone(name), 2*uint32(len(r.places))
		r.named[name], r.places = at, append(r.places, strings.Split(name, "\x00"))
	}
	if found.unsure {
		at++
	}
	return at
}

func (r *Reader) guess(meter string) guess {
	g, hash := &r.guesses, xxhash.Sum64String(meter)
	g.mu.Lock()
	defer g.mu.Unlock()
	found, ok := g.recent.get(hash)
	if !ok {
		if found, ok = g.older.get(hash); ok {
			at := g.place(found)
			g.recent.meters[hash] = at
		}
	}
	found.unsure = found.unsure || !g.vouched
	return found
}

// correct replaces a meter's guess by what was found.
func (g *guesses) correct(meter string, was, found guess) {
	if len(found.feeders) == 0 || len(found.feeders) > maxGuess || found.unsure == was.unsure && slices.Equal(found.feeders, was.feeders) {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.vouched = g.vouched || !found.unsure
	at := g.place(found)
	if g.recent.meters[xxhash.Sum64String(meter)] = at; len(was.feeders) > 0 {
		return
	}
	if g.missed%missWindow == 0 {
		g.misses = map[string]int{}
	}
	g.missed++
	for _, feeder := range found.feeders {
		g.misses[feeder]++
	}
}

// wants reports whether a feeder's meters are worth learning. It then counts on being taught them.
func (g *guesses) wants(feeder string) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	wanted := g.misses[feeder] >= missesToLearn
	if wanted {
		delete(g.misses, feeder)
	}
	return wanted
}

// lesson collects the meters of one feeder as its answer is read.
type lesson struct {
	feeder string
	meters []uint64
}

func (l *lesson) add(meter string) {
	if l != nil {
		l.meters = append(l.meters, xxhash.Sum64String(meter))
	}
}

// teach gives a guess to those of a lesson's meters that have none.
func (g *guesses) teach(l *lesson) {
	g.mu.Lock()
	defer g.mu.Unlock()
	at := g.place(guess{feeders: []string{l.feeder}})
	for _, hash := range l.meters[:min(len(l.meters), maxGuesses/16)] {
		if _, known := g.recent.meters[hash]; !known {
			g.recent.meters[hash] = at
		}
	}
}
