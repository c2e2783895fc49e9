package replica

import (
	"hash/maphash"
	"slices"
	"time"

	"meterline/internal/points/batch"
)

// A leader keeps a batch that it has saved for keepFor, if there is room.
const (
	keepFor      = 5 * time.Second
	keptOverhead = 128
)

// recentTable is what the leaders on one machine remember of their latest writes. What it
// has forgotten counts as written, so its size bears only on how often writes are turned back.
type recentTable struct {
	// When newer is full, older is dropped and newer takes its place. That is a turnover.
	newer, older map[seriesHash]lastWrite
	turnovers    uint64
	scratch      []seriesStretch

	// keepers has the owner of each kept batch, oldest first.
	keepers   []*recentWrites
	keptBytes int
}

type seriesHash uint64

// lastWrite bounds the writes to one series: none has a later time, or a later mark.
// A write's mark is the first index that no seat can have committed when it was proposed.
type lastWrite struct {
	mark   uint64
	newest int64
}

// seriesStretch is the times that one batch has for one series.
type seriesStretch struct {
	series seriesHash
	timeSpan
}

type timeSpan struct{ oldest, newest int64 }

func (t timeSpan) meets(other timeSpan) bool {
	return t.oldest <= other.newest && other.oldest <= t.newest
}

func timesOf(footprint []seriesStretch) timeSpan {
	all := footprint[0].timeSpan
	for _, s := range footprint {
		all = timeSpan{min(all.oldest, s.oldest), max(all.newest, s.newest)}
	}
	return all
}

// recentWrites is one leader's part of the table.
type recentWrites struct {
	seed maphash.Seed
	// first is the leader's first entry, once that is applied.
	first uint64
	// forgotten bounds the marks that the table lacks, and those of earlier leaders. The other two bound those in older and newer.
	forgotten, inOlder, inNewer uint64
	turnovers                   uint64
	// metersBrought is the mark of the latest write that may have been a meter's first under a feeder.
	metersBrought uint64

	// kept has every batch that was saved after index keptFrom.
	kept     []keptBatch
	keptFrom uint64
}

type keptBatch struct {
	index  uint64
	at     time.Duration
	times  timeSpan
	points batch.Batch
	// wantedAfter is the entry that its sender had seen. It is zero for a restore or a ShutOut, which no write may give way to.
	wantedAfter uint64
}

// begin takes the leader's first entry, and the last before it that may have written points.
func (r *recentWrites) begin(first, lastWritten uint64) {
	if r.first == 0 {
		*r = recentWrites{seed: maphash.MakeSeed(), first: first, forgotten: lastWritten, keptFrom: lastWritten}
	}
}

// catchUp accounts for the table's turnovers.
func (r *recentWrites) catchUp(t *recentTable) {
	for range min(t.turnovers-r.turnovers, 2) {
		r.forgotten, r.inOlder, r.inNewer = max(r.forgotten, r.inOlder), r.inNewer, 0
	}
	r.turnovers = t.turnovers
}

// footprintOf returns memory that the next call uses again.
func (t *recentTable) footprintOf(r *recentWrites, points batch.Batch) []seriesStretch {
	t.scratch = t.scratch[:0]
	for reader := points.Reader(); reader.Next(); {
		series := seriesHash(maphash.Bytes(r.seed, reader.Series()))
		times, _ := reader.Points()
		t.scratch = append(t.scratch, seriesStretch{series, timeSpan{times[0], times[len(times)-1]}})
	}
	return t.scratch
}

// mayHaveWritten is false only if no write with a mark beyond seen has a key of the footprint.
func (t *recentTable) mayHaveWritten(r *recentWrites, footprint []seriesStretch, seen uint64) bool {
	if r.catchUp(t); seen < r.forgotten {
		return true
	}
	meets := func(generation map[seriesHash]lastWrite) bool {
		return slices.ContainsFunc(footprint, func(s seriesStretch) bool {
			last := generation[s.series]
			return last.mark > seen && last.newest >= s.oldest
		})
	}
	return r.inNewer > seen && meets(t.newer) || r.inOlder > seen && meets(t.older)
}

func (t *recentTable) note(r *recentWrites, footprint []seriesStretch, mark uint64, limit int) {
	r.catchUp(t)
	for _, s := range footprint {
		if len(t.newer) >= limit {
			clear(t.older)
			t.newer, t.older, t.turnovers = t.older, t.newer, t.turnovers+1
			r.catchUp(t)
		}
		if t.newer == nil {
			t.newer = map[seriesHash]lastWrite{}
		}
		next := lastWrite{mark, s.newest}
		if last, known := t.newer[s.series]; known {
			next = lastWrite{max(mark, last.mark), max(s.newest, last.newest)}
		}
		t.newer[s.series], r.inNewer = next, mark
	}
}

func (r *recentWrites) keptAfter(index uint64) []keptBatch {
	first := len(r.kept)
	for first > 0 && r.kept[first-1].index > index {
		first--
	}
	return r.kept[first:]
}

func (t *recentTable) keep(r *recentWrites, saved keptBatch) {
	r.kept = append(r.kept, saved)
	t.keepers, t.keptBytes = append(t.keepers, r), t.keptBytes+len(saved.points)+keptOverhead
}

func (t *recentTable) dropKept(now time.Duration, maxBytes int) {
	for len(t.keepers) > 0 {
		r := t.keepers[0]
		oldest := r.kept[0]
		if t.keptBytes <= maxBytes && now < oldest.at+keepFor {
			return
		}
		t.keepers[0], r.kept[0] = nil, keptBatch{}
		t.keepers, t.keptBytes = t.keepers[1:], t.keptBytes-len(oldest.points)-keptOverhead
		r.kept, r.keptFrom = r.kept[1:], max(r.keptFrom, oldest.index)
	}
}
