package store

import (
	"sync"
	"sync/atomic"

	"meterline/internal/points/keys"
)

const (
	loadSamples = 256
	// The samples cover about this many readings of every series, so that a
	// collector's sweep through the key space does not look like a hot spot.
	loadSweeps = 4
	// A piece of a scan costs about as much as writing readCost points, and
	// one more for each pointsPerCost that it returns.
	readCost      = 256
	pointsPerCost = 128
	// maxReadSamples bounds what one piece can add to the samples.
	maxReadSamples = 2
)

// loadSampler keeps a key for each stretch of recent work, in points written or their like in reads.
type loadSampler struct {
	gap    atomic.Int64 // the work between samples
	credit atomic.Int64 // the work so far
	draws  atomic.Uint64

	mu   sync.Mutex
	ring []keys.Key
	next int
}

// spend accounts for work, and returns how far into it the first sample falls.
// Series, unless 0, is the number of live series.
func (l *loadSampler) spend(work, series int) int {
	if series > 0 || l.gap.Load() == 0 {
		// An odd gap is less likely to fall in step with a sweep.
		l.gap.Store(int64(max(series*loadSweeps/loadSamples, 60) | 1))
	}
	gap := l.gap.Load()
	before := l.credit.Add(int64(work)) - int64(work)
	return int((gap - before%gap) % gap)
}

// add records a sample, and returns the work until the next.
func (l *loadSampler) add(series []byte, time int64) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.ring) < loadSamples {
		l.ring = append(l.ring, keys.Key{})
	}
	name := l.ring[(l.next+len(l.ring)-1)%len(l.ring)].Series
	if name != string(series) {
		name = string(series)
	}
	l.ring[l.next] = keys.Key{Series: name, Time: time}
	l.next = (l.next + 1) % loadSamples
	return int(l.gap.Load())
}

func (l *loadSampler) addRead(series []byte, time int64, points int) {
	work := readCost + points/pointsPerCost
	for at, n := l.spend(work, 0), 0; at < work && n < maxReadSamples; n++ {
		at += l.add(series, time)
	}
}

// nextCandidate draws one of a stream of items evenly, without a draw for each:
// if item i is the choice so far, it returns the next item to replace it.
func (l *loadSampler) nextCandidate(i int) int {
	draw := l.draws.Add(0x9e3779b97f4a7c15)
	draw = (draw ^ draw>>30) * 0xbf58476d1ce4e5b9
	draw = (draw ^ draw>>27) * 0x94d049bb133111eb
	return (i + 1) << 16 / int(draw>>48+1)
}

func (l *loadSampler) samples() []keys.Key {
	l.mu.Lock()
	defer l.mu.Unlock()
	return append([]keys.Key(nil), l.ring...)
}
