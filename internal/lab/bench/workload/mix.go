package workload

import (
	"fmt"
	"slices"
	"strings"

	"meterline/internal/points/meters"
)

// Kind is a kind of query.
type Kind struct {
	Name     string
	ByFeeder bool
	// Window is how far back it looks. Zero means one whole past hour.
	Window meters.Slot
	// Today confines that hour to the last day, on an aged store.
	Today bool
	// Stricken kinds ask only about the feeders of the outage.
	Stricken bool
	// District widens a feeder to its district.
	District bool
	// How is Raw, Total or Increase. The window of the last two begins with a bucket.
	How Reduction
}

const minute = meters.SlotsPerHour / 60

var (
	meterHour      = &Kind{Name: "meter-1h", Window: meters.SlotsPerHour}
	meterDay       = &Kind{Name: "meter-1d", Window: meters.SlotsPerDay}
	meterQuarter   = &Kind{Name: "meter-90d", Window: 90 * meters.SlotsPerDay}
	feederMinutes  = &Kind{Name: "feeder-5m", ByFeeder: true, Window: 5 * minute}
	feederPastHour = &Kind{Name: "feeder-past-hour", ByFeeder: true}
	feederToday    = &Kind{Name: "feeder-hour-today", ByFeeder: true, Today: true}

	outageMeter         = &Kind{Name: "outage-meter-15m", Window: 15 * minute, Stricken: true}
	outageFeederMinutes = &Kind{Name: "outage-feeder-5m", ByFeeder: true, Window: 5 * minute, Stricken: true}
	outageFeederHour    = &Kind{Name: "outage-feeder-1h", ByFeeder: true, Window: meters.SlotsPerHour, Stricken: true}

	outageDistrict = &Kind{Name: "outage-district-5m", ByFeeder: true, Window: 5 * minute, Stricken: true, District: true}
	outageTotal    = &Kind{Name: "outage-total-10m", ByFeeder: true, Window: 10 * minute, Stricken: true, How: Total}
	outageIncrease = &Kind{Name: "outage-increase-1h", ByFeeder: true, Window: meters.SlotsPerHour, Stricken: true, How: Increase}
)

// Share is a kind's part of a stream of queries. A stream's percentages sum to 100.
type Share struct {
	Kind    *Kind
	Percent int
}

// Mix is the queries of a run.
type Mix struct {
	Steady []Share
	// Burst, if there is one, joins Steady at BurstFactor times its rate.
	Burst []Share
	// Switch needs a Shape with that.
	Switch bool
}

// BurstFactor is the rate of a burst over the steady rate.
const BurstFactor = 9

var (
	headline = []Share{{meterQuarter, 50}, {feederPastHour, 50}}
	daily    = []Share{{meterHour, 35}, {meterDay, 25}, {meterQuarter, 10}, {feederMinutes, 20}, {feederPastHour, 10}}
	outage   = []Share{{outageMeter, 70}, {outageFeederMinutes, 28}, {outageFeederHour, 2}}
	switched = []Share{{outageMeter, 70}, {outageFeederMinutes, 24}, {outageFeederHour, 2}, {outageDistrict, 1}, {outageTotal, 2}, {outageIncrease, 1}}
)

func allKinds() []*Kind { return append(Mix{Steady: daily, Burst: switched}.Kinds(), feederToday) }

// MixNames lists what ParseMix accepts.
func MixNames() string {
	names := []string{"headline", "daily", "outage", "switch"}
	for _, kind := range allKinds() {
		names = append(names, kind.Name)
	}
	return strings.Join(names, ", ")
}

// ParseMix returns a named mix, or one kind of query alone.
func ParseMix(name string) (Mix, error) {
	switch name {
	case "headline":
		return Mix{Steady: headline}, nil
	case "daily":
		return Mix{Steady: daily}, nil
	case "outage":
		return Mix{Steady: daily, Burst: outage}, nil
	case "switch":
		return Mix{Steady: daily, Burst: switched, Switch: true}, nil
	}
	for _, kind := range allKinds() {
		if kind.Name == name {
			return Mix{Steady: []Share{{kind, 100}}}, nil
		}
	}
	return Mix{}, fmt.Errorf("there is no mix %q; choose from %s", name, MixNames())
}

// Kinds lists the mix's kinds of query.
func (m Mix) Kinds() []*Kind {
	var kinds []*Kind
	for _, shares := range [][]Share{m.Steady, m.Burst} {
		for _, share := range shares {
			kinds = append(kinds, share.Kind)
		}
	}
	return kinds
}

// Reduces reports whether the mix has totals or increases.
func (m Mix) Reduces() bool {
	return slices.ContainsFunc(m.Kinds(), func(kind *Kind) bool { return kind.How != Raw })
}

// HasOutage reports whether the mix needs stricken feeders.
func (m Mix) HasOutage() bool { return m.Burst != nil || m.Steady[0].Kind.Stricken }
