package tree

import (
	"fmt"
	"slices"
	"strings"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
)

// maxExposed ranges are named in a warning.
const maxExposed = 4

// SetVersion gives the cluster's version. Before version 7 nothing is said of Exposure.
func (t *Tree) SetVersion(version format.Speaker) { t.version = version }

// ownExposure is that of this machine's zone, and of the ranges that it speaks for.
func (t *Tree) ownExposure() (e Exposure) {
	if t.self.Zone != "" {
		e.Zones = []string{t.self.Zone}
	}
	for _, s := range t.seats {
		if !s.speaking {
			continue
		}
		if _, bound := s.route.DecisiveZone(); bound {
			e.Bound = append(e.Bound, s.route.ID)
		} else if s.route.SharesZone() {
			e.Sharing, e.SharingCount = append(e.Sharing, s.route.ID), e.SharingCount+1
		}
	}
	return e
}

// exposureBelow is unset in a cluster with no zones.
func (t *Tree) exposureBelow() (below format.Field[format.V7, Exposure]) {
	e := t.ownExposure()
	for _, d := range t.relay.down {
		theirs, _ := d.summary.Exposure.Get()
		e = Exposure{
			Zones: slices.Concat(e.Zones, theirs.Zones), Bound: slices.Concat(e.Bound, theirs.Bound),
			Sharing: slices.Concat(e.Sharing, theirs.Sharing), SharingCount: e.SharingCount + theirs.SharingCount,
		}
	}
	sample := func(ids []cluster.RangeID) []cluster.RangeID {
		slices.Sort(ids)
		return firstN(slices.Compact(ids), maxExposed)
	}
	e.Zones, e.Bound, e.Sharing = firstN(sampleNames(e.Zones), cluster.Voters), sample(e.Bound), sample(e.Sharing)
	if t.version != nil && len(e.Zones)+len(e.Bound)+len(e.Sharing) > 0 {
		_ = below.Set(t.version, e)
	}
	return below
}

// worthTelling drops the exposure of a cluster that is as safe as its zones allow.
func worthTelling(exposure format.Field[format.V7, Exposure]) (told format.Field[format.V7, Exposure]) {
	if e, _ := exposure.Get(); len(e.Bound) > 0 || e.sharesNeedlessly() {
		return exposure
	}
	return told
}

func (e *Exposure) sharesNeedlessly() bool {
	return e.SharingCount > 0 && len(e.Zones) >= cluster.Voters
}

func (o *Overview) zoneWarnings() (warnings []string) {
	e, _ := o.Exposure.Get()
	if n := o.Totals.ZoneBound; n > 0 {
		warnings = append(warnings, fmt.Sprintf("the cluster cannot survive the loss of zone %s: %d of the ranges%s have three seats or more in one zone, "+
			"and would stop and may lose points with it; run three zones or more, of two machines or more", strings.Join(o.Zones, " or "), n, suchAs(e.Bound)))
	}
	if e.sharesNeedlessly() {
		warnings = append(warnings, fmt.Sprintf("the cluster has five zones, but cannot survive the loss of one and another machine: %d of the ranges%s have two seats in one zone; "+
			"that is being mended, and if it lasts, add machines to the smallest zones", min(e.SharingCount, o.Totals.Ranges), suchAs(e.Sharing)))
	}
	return warnings
}

func suchAs(ids []cluster.RangeID) string {
	if len(ids) == 0 {
		return ""
	}
	names := make([]string, len(ids))
	for i, id := range ids {
		names[i] = id.String()
	}
	return ", such as " + strings.Join(names, ", ") + ","
}
