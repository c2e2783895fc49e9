package peers

import (
	"slices"
	"time"
)

const (
	// syncNoise is the difference between disks that is not worth acting on.
	syncNoise = 30 * time.Millisecond
	// A disk is judged by the sync time that slowSamples of its latest syncSamples have reached, so one long sync is forgiven.
	// Peers are told what fewer have reached. So if all disks slow down together, they hear of that before they judge their own.
	syncSamples, slowSamples, toldSamples = 12, 7, 3
)

// disk compares a node's syncs with its peers', as pace does its round trips.
type disk struct {
	samples [syncSamples]time.Duration
	taken   int
	// usual is what peers are told, and limit the most that is like theirs. Each is zero until it is known.
	usual, limit time.Duration
	slowUntil    time.Duration
}

// NoteSync takes the longest sync of the log since the last call, finished or not, or zero. It is called four times a second.
func (t *Table) NoteSync(longest time.Duration) {
	if longest == 0 {
		return
	}
	d := &t.disk
	d.samples[d.taken%syncSamples] = longest
	d.taken++
	d.usual = reachedBy(d.samples, toldSamples)

	var theirs []time.Duration
	for _, p := range t.sorted {
		if p.watched && p.answers && p.usualSync > 0 {
			theirs = append(theirs, p.usualSync)
		}
	}
	if d.limit = 0; len(theirs) < 2 {
		return
	}
	if d.limit = slowerBy*median(theirs) + syncNoise; min(reachedBy(d.samples, slowSamples), longest) > d.limit {
		d.slowUntil = t.now + stallMemory
	}
}

func reachedBy(samples [syncSamples]time.Duration, count int) time.Duration {
	slices.Sort(samples[:])
	return samples[syncSamples-count]
}

// SyncIsLate reports whether this node's disk keeps an entry waiting far longer than its peers' would.
func (t *Table) SyncIsLate(waited time.Duration) bool {
	return t.now < t.disk.slowUntil || t.disk.limit > 0 && waited > t.disk.limit
}

// UsualSync returns how long the slower syncs take, both here and on most peers, or zero.
func (t *Table) UsualSync() time.Duration {
	return min(t.disk.usual, max(t.disk.limit-syncNoise, 0)/slowerBy)
}
