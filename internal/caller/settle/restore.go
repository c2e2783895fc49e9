package settle

import (
	"fmt"
	"slices"

	"meterline/internal/caller/write"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
)

// Restore is one run of a restore, which has some keys and times to itself.
//
// With unique ids, one of its readings may meanwhile be corrected under a feeder that it does not hold. The correction then counts as the later
// write. If the restore has written the reading, the correction's debt sets it. If not, the restore finds the correction, and writes that value.
// The two cannot miss each other, since a range saves a restore's points only if it has yielded to no other feeder since their look-up.
type Restore struct {
	Run   uint64
	Holds []keys.Selection
}

// Write saves points on the feeders that they name, even the empty one.
func (r *Restore) Write(c Cluster, points *batch.Builder) error {
	return c.Write(points, func(write *write.Write) { write.AsRestore(r.Run) }, func(write *write.Write, checks []write.Check) {
		for _, check := range checks {
			if err := r.takeCorrections(&LookUp{Cluster: c}, check); err != nil {
				write.Stop(fmt.Errorf("looking for corrections under other feeders: %w", err))
				return
			}
			write.Checked(check, true)
		}
	})
}

func (r *Restore) takeCorrections(l *LookUp, check write.Check) error {
	var meters []string
	for _, pair := range check.Joined {
		name, _ := keys.ParseSeries(pair) // checked when it was added
		meters = append(meters, name.Meter)
	}
	feeders, err := l.FeedersOfMeters(meters)
	if err != nil {
		return err
	}
	// The survey that follows a restore drops the empty feeder's copies.
	feeders = Named(feeders)
	var readings []Reading
	unheld, i := map[string][]string{}, check.From
	positions := map[Reading][]int{}
	for own, reading := range readingsIn(check.Points, check.From, check.To) {
		for _, other := range feeders[reading.Meter] {
			if other == own || r.holds(other, reading) {
				continue
			}
			if !slices.Contains(unheld[reading.Meter], other) {
				unheld[reading.Meter] = append(unheld[reading.Meter], other)
			}
			if positions[reading] == nil {
				readings = append(readings, reading)
			}
			positions[reading] = append(positions[reading], i)
		}
		i++
	}
	return l.Find(readings, unheld, func(feeder string, reading Reading, value float64) {
		if !r.holds(feeder, reading) {
			for _, at := range positions[reading] {
				check.SetValue(at, value)
			}
		}
	})
}

func (r *Restore) holds(feeder string, reading Reading) bool {
	key := reading.on(feeder)
	return slices.ContainsFunc(r.Holds, func(h keys.Selection) bool { return h.From <= key.Time && key.Time < h.To && h.Span.Contains(key) })
}
