package replica

import (
	"math"
	"sync/atomic"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/node/replica/rangestate"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/storage/store"
)

// Rough costs in CPU-seconds, which turn counts into one comparable load. The
// balancer scales them by what each machine really uses.
const (
	scanCost                   = 70e-6
	readRunCost, readPointCost = 200e-9, 0.4e-9
	// Every seat pays for logging, a keeper for keeping too, and the leader for all three.
	logEntryCost, logPointCost = 100e-6, 15e-9
	// This is the price of a backlog's late points in short runs. Those of an import cost far less.
	keepPointCost                = 480e-9
	leadEntryCost, leadPointCost = 200e-6, 80e-9

	// usageHalfLife is how fast the rates forget.
	usageHalfLife = 2 * time.Second

	// A change of loadJump cores in a seat's reads is reported at once.
	loadJump = 0.1
	// extentEvery is how many writes there are to each one whose extent is noted.
	extentEvery = 7

	// About what a point and a series take in a segment file.
	pointBytes, seriesBytes = 1, 16
)

// WriteWork is the cores that a range's writes cost a seat, in three parts.
type WriteWork struct {
	Log, Keep, Lead float64
}

// Seat returns the cost to one seat.
func (w WriteWork) Seat(keeper, leader bool) float64 {
	work := w.Log
	if keeper {
		work += w.Keep
	}
	if leader {
		work += w.Lead
	}
	return work
}

func (w WriteWork) total() float64 { return cluster.Voters*w.Log + cluster.Copies*w.Keep + w.Lead }

// ReadCounter counts a range's scans. It is goroutine-safe.
type ReadCounter struct {
	points atomic.Int64
	// cost and wideCost are in nanoseconds.
	cost, wideCost atomic.Int64
}

// ScanWork is what one scan read. A Wide one is not confined to a meter.
type ScanWork struct {
	Runs, Points int
	// Returned leaves out the points that were read only because they share a block with others, or for a digest.
	Returned int
	Wide     bool
}

// Add counts one scan.
func (c *ReadCounter) Add(work ScanWork) {
	cost := int64(1e9 * (scanCost + float64(work.Runs)*readRunCost + float64(work.Points)*readPointCost))
	if c.cost.Add(cost); work.Wide {
		c.wideCost.Add(cost)
	}
	c.points.Add(int64(work.Returned))
}

// usage is a seat's recent work.
type usage struct {
	Reads           *ReadCounter
	entries, points int
	sampledAt       time.Duration

	readRate, readLoad   float64
	writeRate, entryRate float64
	// wideLoad is the part of readLoad that is for wide scans.
	wideLoad float64

	// extents is a ring of the first and last keys of some recent writes.
	extents [16]keys.Span
	writes  int

	// unflushed counts the points applied since the store's Flushed became flushed.
	unflushed int64
	flushed   uint64

	// sinceCheckpoint is the bytes of points applied since checkpointedAt.
	sinceCheckpoint int64
	checkpointedAt  time.Duration
}

func (u *usage) noteWrites(command *rangestate.Command) {
	u.entries++
	for _, w := range command.Writes {
		points := batch.Batch(w.Batch).Len()
		u.points += points
		u.unflushed += int64(points)
		if u.writes++; u.writes%extentEvery == 0 && w.Kind == whereabouts.Points {
			extent := &u.extents[u.writes/extentEvery%len(u.extents)]
			extent.Start, extent.End = batch.Batch(w.Batch).Bounds()
		}
		u.sinceCheckpoint += int64(len(w.Batch))
	}
}

func (u *usage) writeWork() WriteWork {
	return WriteWork{
		Log:  u.entryRate*logEntryCost + u.writeRate*logPointCost,
		Keep: u.writeRate * keepPointCost,
		Lead: u.entryRate*leadEntryCost + u.writeRate*leadPointCost,
	}
}

// Undivided returns the work that both halves would still have after a split at
// a key: the fixed costs of the writes that have points on both sides.
func (r *LedRange) Undivided(at keys.Key) WriteWork {
	u := &r.seat.usage
	noted, across := 0, 0
	for _, extent := range u.extents {
		if extent != (keys.Span{}) {
			if noted++; extent.Start.Less(at) && !extent.End.Less(at) {
				across++
			}
		}
	}
	entries := u.entryRate * float64(across) / float64(max(noted, 1))
	return WriteWork{Log: entries * logEntryCost, Lead: entries * leadEntryCost}
}

// size estimates the bytes that a store will have on disk once it is flushed.
// Its heads take several times more, and counting that would make every flush
// look like a change of balance.
func (u *usage) size(status *store.Status) int64 {
	// At the first look, the points so far are those that were replayed from the log.
	if u.flushed != 0 && status.Flushed != u.flushed {
		u.unflushed = 0
	}
	u.flushed = status.Flushed
	return status.Bytes + min(status.HeadBytes, u.unflushed*pointBytes+min(u.unflushed, int64(status.Series))*seriesBytes)
}

// shareWith assumes that a split halves the load, until the halves have been measured.
func (u *usage) shareWith(right *usage) {
	u.readRate, u.readLoad, u.writeRate, u.entryRate = u.readRate/2, u.readLoad/2, u.writeRate/2, u.entryRate/2
	right.readRate, right.readLoad, right.writeRate, right.entryRate = u.readRate, u.readLoad, u.writeRate, u.entryRate
	u.wideLoad /= 2
	right.wideLoad = u.wideLoad
}

func (s *seat) sampleUsage() {
	u := &s.usage
	elapsed := s.host.now - u.sampledAt
	if elapsed < sleepTick-TickInterval/2 { // ticks are never quite on time
		return
	}
	if s.recovery != nil {
		u.entries, u.points = 0, 0 // replay is not load
	}
	kept := math.Exp2(-elapsed.Seconds() / usageHalfLife.Seconds())
	blend := func(rate *float64, amount float64) { *rate = *rate*kept + amount/elapsed.Seconds()*(1-kept) }
	blend(&u.readRate, float64(u.Reads.points.Swap(0)))
	blend(&u.readLoad, float64(u.Reads.cost.Swap(0))/1e9)
	blend(&u.wideLoad, float64(u.Reads.wideCost.Swap(0))/1e9)
	blend(&u.writeRate, float64(u.points))
	blend(&u.entryRate, float64(u.entries))
	u.entries, u.points, u.sampledAt = 0, 0, s.host.now
}

// leastReadLoad is the cores that reads must take for a follower to say where they fall.
const leastReadLoad = 0.001

func (s *seat) readMiddle() *keys.Key {
	if s.store != nil && s.leader == nil && s.usage.readLoad > leastReadLoad {
		if middle, ok := s.store.SplitKey(true); ok {
			return &middle
		}
	}
	return nil
}

// weighReads goes by all keepers' reports, since each kind of query for old points goes to just one of them.
func (r *LedRange) weighReads() {
	s, all := r.seat, 1e-9
	most := 2 * (s.usage.readLoad + r.Writes.Keep)
	for _, other := range r.Descriptor.Seats {
		if report := s.reportOf(other); report != nil {
			all, r.WideShare = all+report.ReadLoad, r.WideShare+report.WideShare*report.ReadLoad
			if report.Middle != nil && report.ReadLoad > most && r.Descriptor.Span.Contains(*report.Middle) {
				most, r.readMiddle = report.ReadLoad, report.Middle
			}
		}
	}
	r.WideShare /= all
}
