// Package workload decides what a benchmark writes and asks, and remembers
// which writes were acknowledged. It does no I/O and reads no clock.
package workload

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"sort"
	"time"

	"meterline/internal/points/meters"
)

// Series names a series by its numeric ids.
type Series struct {
	Feeder, Meter uint32
	Channel       meters.Channel
}

// FeederID returns the id under which a feeder of the fleet is stored. No feeder has id zero.
func FeederID(feeder int) uint32 { return uint32(feeder + 1) }

// NoFeeder stands for the empty feeder.
const NoFeeder = math.MaxUint32

// Sink takes runs of points. It must not keep the slices.
type Sink interface {
	Add(series Series, times []int64, values []float64)
}

// Shape says what data there is. Every driver of a run must use the same.
type Shape struct {
	Seed     uint64         `json:"seed"`
	Meters   int            `json:"meters"`
	Channels int            `json:"channels"`
	Clock    meters.Clock   `json:"clock"`
	HeadEnd  meters.HeadEnd `json:"head_end"`
	// LongMeters have LongDays of history.
	LongMeters int `json:"long_meters"`
	LongDays   int `json:"long_days"`
	// PastFeeders have PastHours whole hours of it, and the hour under way.
	PastFeeders int `json:"past_feeders"`
	PastHours   int `json:"past_hours"`
	// FleetHistory is what every meter has.
	FleetHistory time.Duration `json:"fleet_history_ns"`
	// Aged means that FleetHistory is all there is, and is long. It is written in time order, and no query repeats.
	Aged bool `json:"aged"`
	// Years of thinned history come before all that.
	Years int `json:"years,omitempty"`
	// NewPercent of the meters have no history, and first report during the first two minutes of live readings.
	NewPercent int `json:"new_percent,omitempty"`
	// Outage gives the stricken feeders as much history as the PastFeeders.
	Outage bool `json:"outage"`
	// StrickenPercent of the feeders are stricken, or with zero the usual 2%.
	StrickenPercent int `json:"stricken_percent,omitempty"`
	// Switch has some of the stricken meters change feeder, SwitchAfter the epoch. Their ids are declared unique.
	Switch      bool          `json:"switch,omitempty"`
	SwitchAfter time.Duration `json:"switch_after_ns,omitempty"`
	// NoFeeder means that readings are written with no feeder, and so can be asked for only by meter.
	NoFeeder bool `json:"no_feeder,omitempty"`
	// Shards is the number of drivers. Each owns every Shards-th feeder.
	Shards int `json:"shards"`
}

// Validate reports what is wrong with the shape.
func (s Shape) Validate() error {
	switch {
	case s.Channels < 1 || s.Channels > meters.Channels:
		return fmt.Errorf("there are 1 to %d channels, not %d", meters.Channels, s.Channels)
	case s.LongMeters < 0 || s.PastFeeders < 0 || s.FleetHistory < 0:
		return errors.New("the amounts of history must not be negative")
	case s.LongDays < 1 || s.LongDays > 3650 || s.PastHours < 1 || s.PastHours > 24*365:
		return errors.New("history must be 1 day to 10 years for meters, and 1 hour to 1 year for feeders")
	case s.Aged && (s.Shards > 1 || s.LongMeters > 0 || s.PastFeeders > 0):
		return errors.New("an aged store has one driver, and the same history for every meter")
	case s.StrickenPercent < 0 || s.StrickenPercent > 60:
		return errors.New("up to 60% of the feeders can be stricken")
	case s.Years < 0 || s.Years > 10 || s.Years > 0 && s.Aged:
		return errors.New("there are 0 to 10 thinned years, and none on an aged store")
	case s.Switch && (s.Aged || s.Years > 0 || s.NoFeeder):
		return errors.New("meters that switch need feeders, and a store that is neither aged nor has thinned years")
	case s.NewPercent < 0 || s.NewPercent > 100:
		return errors.New("0 to 100% of the meters can be new")
	case s.Shards < 1:
		return errors.New("there must be at least one shard")
	}
	_, err := meters.New(meters.Config{Meters: s.Meters})
	return err
}

// Fingerprint tells shapes apart. It is small, so that any store returns it exactly.
func (s Shape) Fingerprint() float64 {
	return float64(crc32.ChecksumIEEE(fmt.Appendf(nil, "%+v", s)) >> 4)
}

// Dataset is one driver's view of the data: history before Epoch, live readings from it on.
type Dataset struct {
	Shape
	Fleet *meters.Fleet
	Epoch meters.Slot
	Shard int
	// WholeFleet makes the shard ask about every feeder, and gives its scattered
	// collectors meters on every feeder. Set it before making feeds or a picker.
	WholeFleet bool

	long, past subset
	// The feeders strickenFirst <= f < strickenEnd are those of the outage.
	strickenFirst, strickenEnd int
	// ownedBefore[k] counts the meters on this shard's first k feeders. So the
	// owned meters have positions 0, 1, ... in key order of their feeders.
	ownedBefore []int
}

// subset is count things spread evenly over a larger set.
type subset struct{ count, step int }

func spread(count, over int) subset {
	count = min(count, over)
	return subset{count: count, step: over / max(count, 1)}
}

func (s subset) at(i int) int        { return i*s.step + s.step/2 }
func (s subset) contains(x int) bool { return x%s.step == s.step/2 && x/s.step < s.count }

const usualStrickenPercent = 2

// NewDataset lays out the data for one shard.
func NewDataset(shape Shape, epoch meters.Slot, shard int) (*Dataset, error) {
	if err := shape.Validate(); err != nil {
		return nil, err
	}
	fleet, err := meters.New(meters.Config{
		Seed: shape.Seed, Meters: shape.Meters, Now: time.Unix(0, epoch.Start()), Clock: shape.Clock, HeadEnd: shape.HeadEnd,
	})
	if err != nil {
		return nil, err
	}
	feeders := fleet.Feeders()
	if shard < 0 || shard >= shape.Shards || shape.Shards > feeders {
		return nil, fmt.Errorf("there is no shard %d of %d in a fleet of %d feeders", shard, shape.Shards, feeders)
	}
	d := &Dataset{
		Shape: shape, Fleet: fleet, Epoch: epoch, Shard: shard, ownedBefore: []int{0},
		long: spread(shape.LongMeters, shape.Meters), past: spread(shape.PastFeeders, feeders),
	}
	d.strickenFirst = feeders / 3
	d.strickenEnd = d.strickenFirst + (feeders*cmp.Or(shape.StrickenPercent, usualStrickenPercent)+99)/100
	if shape.Switch {
		d.Fleet = fleet.WithSwitch(meters.Switch{First: d.strickenFirst, End: d.strickenEnd, Percent: switchedPercent, At: epoch + slots(shape.SwitchAfter)})
	}
	for feeder := shard; feeder < feeders; feeder += shape.Shards {
		first, end := fleet.Members(feeder)
		d.ownedBefore = append(d.ownedBefore, d.Owned()+end-first)
	}
	return d, nil
}

// Strike confines the outage to one feeder. It is for a Shape without Outage, where that changes no history.
func (d *Dataset) Strike(feeder int) { d.strickenFirst, d.strickenEnd = feeder, feeder+1 }

// Owns reports whether this shard writes the meters whose home is the feeder.
func (d *Dataset) Owns(feeder int) bool { return feeder%d.Shards == d.Shard }

// Asks reports whether this shard queries the meters whose home is the feeder.
func (d *Dataset) Asks(feeder int) bool { return d.WholeFleet || d.Owns(feeder) }

// Owned returns how many meters this shard owns.
func (d *Dataset) Owned() int { return d.ownedBefore[len(d.ownedBefore)-1] }

// firstPosition returns the position of the first owned meter at or after the feeder.
func (d *Dataset) firstPosition(feeder int) int {
	return d.ownedBefore[(feeder-d.Shard+d.Shards-1)/d.Shards]
}

func (d *Dataset) position(meter, home int) int {
	first, _ := d.Fleet.Members(home)
	return d.firstPosition(home) + meter - first
}

func (d *Dataset) meterAt(position int) int {
	if d.Shards == 1 {
		return position
	}
	k := sort.SearchInts(d.ownedBefore, position+1) - 1
	first, _ := d.Fleet.Members(d.Shard + k*d.Shards)
	return first + position - d.ownedBefore[k]
}

// IsLong reports whether the meter has the long history.
func (d *Dataset) IsLong(meter int) bool { return d.long.contains(meter) }

func (d *Dataset) isStricken(feeder int) bool {
	return feeder >= d.strickenFirst && feeder < d.strickenEnd
}

func slots(d time.Duration) meters.Slot { return meters.Slot(d / meters.Interval) }

func (d *Dataset) fleetStart() meters.Slot { return d.Epoch - slots(d.FleetHistory) }

func (d *Dataset) pastStart() meters.Slot {
	return (d.Epoch/meters.SlotsPerHour - meters.Slot(d.PastHours)) * meters.SlotsPerHour
}

// RecentStart returns the first slot of all history but that of the long meters.
func (d *Dataset) RecentStart() meters.Slot { return min(d.pastStart(), d.fleetStart()) }

// Installed returns the slot of a new meter's first reading, and zero for any other meter.
func (d *Dataset) Installed(meter int) meters.Slot {
	const arrivalSlots = uint64(2 * minute)
	if draw := mix(d.Seed, ^uint64(meter)); draw%100 < uint64(d.NewPercent) && !d.IsLong(meter) {
		return d.Epoch + meters.Slot(draw/100%arrivalSlots)
	}
	return 0
}

// HistoryStart returns the first slot of a meter's unbroken history.
func (d *Dataset) HistoryStart(meter, home int) meters.Slot {
	if d.Installed(meter) > 0 {
		return d.Epoch
	}
	start := d.fleetStart()
	if d.past.contains(home) || d.Outage && d.isStricken(home) {
		start = min(start, d.pastStart())
	}
	if d.IsLong(meter) {
		start = min(start, d.Epoch-meters.Slot(d.LongDays)*meters.SlotsPerDay)
	}
	return start
}

// LongAsked lists the meters with the long history that this shard may ask about.
func (d *Dataset) LongAsked() []int {
	var asked []int
	for i := range d.long.count {
		if meter := d.long.at(i); d.Asks(d.Fleet.Meter(meter).Home) {
			asked = append(asked, meter)
		}
	}
	return asked
}
