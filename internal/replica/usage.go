package replica

import (
	"math"
	"sync/atomic"
	"time"

	"meterline/internal/batch"
	"meterline/internal/replica/rangestate"
)

// Rough costs in CPU-seconds, which turn counts into one comparable load.
const (
	scanCost         = 30e-6
	readPointCost    = 0.4e-9
	entryCost        = 150e-6 // over all five seats
	writtenPointCost = 250e-9

	// usageHalfLife is how fast the rates forget.
	usageHalfLife = 3 * time.Second
)

// ReadCounter counts a range's scans. It is goroutine-safe.
type ReadCounter struct {
	scans, points atomic.Int64
}

// Add counts one scan.
func (c *ReadCounter) Add(points int) {
	c.scans.Add(1)
	c.points.Add(int64(points))
}

// usage is a seat's recent work.
type usage struct {
	Reads           *ReadCounter
	entries, points int
	sampledAt       time.Duration

	readRate, readLoad   float64
	writeRate, writeLoad float64

	// sinceCheckpoint is the bytes of points applied since checkpointedAt.
	sinceCheckpoint int64
	checkpointedAt  time.Duration
}

func (u *usage) noteWrites(command *rangestate.Command) {
	u.entries++
	for _, w := range command.Writes {
		u.points += batch.Batch(w.Batch).Len()
		u.sinceCheckpoint += int64(len(w.Batch))
	}
}

// shareWith assumes that a split halves the load, until the halves have been measured.
func (u *usage) shareWith(right *usage) {
	u.readRate, u.readLoad, u.writeRate, u.writeLoad = u.readRate/2, u.readLoad/2, u.writeRate/2, u.writeLoad/2
	right.readRate, right.readLoad, right.writeRate, right.writeLoad = u.readRate, u.readLoad, u.writeRate, u.writeLoad
}

func (s *seat) sampleUsage() {
	u := &s.usage
	elapsed := s.host.now - u.sampledAt
	if elapsed < time.Second/2 {
		return
	}
	if s.recovery != nil {
		u.entries, u.points = 0, 0 // replay is not load
	}
	kept := math.Exp2(-elapsed.Seconds() / usageHalfLife.Seconds())
	blend := func(rate *float64, amount float64) { *rate = *rate*kept + amount/elapsed.Seconds()*(1-kept) }
	scans, read := float64(u.Reads.scans.Swap(0)), float64(u.Reads.points.Swap(0))
	blend(&u.readRate, read)
	blend(&u.readLoad, scans*scanCost+read*readPointCost)
	blend(&u.writeRate, float64(u.points))
	blend(&u.writeLoad, float64(u.entries)*entryCost+float64(u.points)*writtenPointCost)
	u.entries, u.points, u.sampledAt = 0, 0, s.host.now
}
