package settle

import (
	"cmp"
	"math"
	"slices"

	"meterline/internal/caller/scan"
	"meterline/internal/caller/write"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

// keysPerShutOut bounds the memory of a look-up.
const keysPerShutOut = 16384

// noValue differs from what any write has for a key, since a leader turns back only those that would change it.
var noValue = math.Float64frombits(0xfff9_6d65_7465_726c)

// Reading names a point without its feeder.
type Reading struct {
	Meter, Channel string
	Time           int64
}

// Compare orders readings so that those of one series are together, and ascend.
func (r Reading) Compare(other Reading) int {
	return cmp.Or(cmp.Compare(r.Meter, other.Meter), cmp.Compare(r.Channel, other.Channel), cmp.Compare(r.Time, other.Time))
}

func (r Reading) on(feeder string) keys.Key {
	return keys.Key{Series: keys.Series{Feeder: feeder, Meter: r.Meter, Channel: r.Channel}.Key(), Time: r.Time}
}

func setOf(readings []Reading) map[Reading]bool {
	set := make(map[Reading]bool, len(readings))
	for _, r := range readings {
		set[r] = true
	}
	return set
}

// Holders says which named feeders hold some readings, and what the ranges have been told of the ids.
type Holders struct {
	// Of leaves out the readings that none holds.
	Of  map[Reading][]string
	IDs declared.IDs
	// Alone says that none of their meters has a named feeder that is joined to the empty one.
	Alone bool
}

// Holders looks readings up. With forWriter, no write that was given up before the call can still bring one to a feeder that it leaves out.
func (l *LookUp) Holders(readings []Reading, forWriter bool) (Holders, error) {
	l.Standing = scan.Standing{} // the ids may have changed since an earlier look
	feeders, err := l.feedersOf(readings)
	if err != nil {
		return Holders{}, err
	}
	holders := map[Reading][]string{}
	alone := true
	for _, named := range Named(feeders) {
		alone = alone && (len(named) == 0 || l.Standing.IDs == declared.IDsPerFeeder)
	}
	if err = l.addHolders(holders, readings, feeders); err != nil || !forWriter || alone {
		return Holders{holders, l.Standing.IDs, alone}, err
	}
	// Where a reading is held, the writer's own point turns back an earlier write.
	lacking := func(r Reading) []string {
		return slices.DeleteFunc(slices.Clone(feeders[r.Meter]), func(feeder string) bool { return slices.Contains(holders[r], feeder) })
	}
	unsettled := slices.DeleteFunc(slices.Clone(readings), func(r Reading) bool { return len(holders[r]) == len(feeders[r.Meter]) })
	if err = l.shutOut(unsettled, lacking); err == nil {
		err = l.addHolders(holders, unsettled, feeders)
	}
	return Holders{holders, l.Standing.IDs, false}, err
}

// Named takes the empty feeder out of some meters' feeders.
func Named(feeders map[string][]string) map[string][]string {
	for meter, all := range feeders {
		feeders[meter] = slices.DeleteFunc(all, func(feeder string) bool { return feeder == "" })
	}
	return feeders
}

func (l *LookUp) addHolders(holders map[Reading][]string, readings []Reading, feeders map[string][]string) error {
	return l.Find(readings, feeders, func(feeder string, r Reading, _ float64) {
		if !slices.Contains(holders[r], feeder) {
			holders[r] = append(holders[r], feeder)
		}
	})
}

// shutOut has each earlier write of the readings to the given feeders be saved by now, or else need its sender again.
// One that landed later would stand beside a correction on another feeder.
func (l *LookUp) shutOut(readings []Reading, feeders func(Reading) []string) error {
	var points batch.Builder
	var series []byte
	for i, r := range readings {
		for _, feeder := range feeders(r) {
			series = keys.AppendSeries(series[:0], feeder, r.Meter, r.Channel)
			points.Add(series, r.Time, noValue)
		}
		if n := points.Len(); n >= keysPerShutOut || n > 0 && i+1 == len(readings) {
			if err := l.Cluster.Write(&points, (*write.Write).AsShutOut, nil); err != nil {
				return write.CauseAlone(err)
			}
			points.Reset()
		}
	}
	return nil
}
