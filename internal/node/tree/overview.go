package tree

import (
	"fmt"
	"slices"
	"time"

	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// A range with no live seat cannot report itself, and pinging every range from
// its neighbours would cost each machine dozens of connections. Instead every
// range adds a hash of its end to a bucket of Seams and subtracts one of its
// start. If the ranges reported tile the key space, all of that cancels. A
// bucket that stays open is torn; only ranges with a bound in a torn bucket
// check on their neighbours, and name those that are lost.

// probeAgain is how often the neighbours of a lasting tear are checked again.
const probeAgain = 30 * time.Second

func seam(k keys.Key) (bucket int, value uint32) {
	h := hashKey(k)
	return int(h % uint64(len(Seams{}))), uint32(h>>32) | 1
}

func (s *Seams) add(span keys.Span) {
	bucket, value := seam(span.End)
	s[bucket] += value
	bucket, value = seam(span.Start)
	s[bucket] -= value
}

// audit is the overview as last heard or made, and what a summit needs to make it.
type audit struct {
	overview *Overview // nil until there is one
	// census is the most ranges that have been seen to exist. Ranges never merge.
	census    int
	nextProbe time.Duration

	seams   Seams
	since   [len(Seams{})]time.Duration // when each bucket took its value
	torn    uint32
	missing int

	// least is the lowest count of ranges since leastSince, and lasting that of the stretch before.
	least, lasting int
	leastSince     time.Duration

	nodes                  int
	nodesSince, lastSteady time.Duration
	// covered is the count of ranges in the latest summary that hid no outage, which was made at lastCovered.
	covered     int
	lastCovered time.Duration
}

func (a *audit) restart(now time.Duration) {
	a.seams, a.torn, a.missing = Seams{}, 0, 0
	a.nodes, a.lastSteady, a.lastCovered = 0, now, now
	a.least, a.lasting, a.leastSince = 0, 0, now
	for i := range a.since {
		a.since[i] = now
	}
}

// watch tracks the seams of the whole cluster, and returns how many ranges are
// missing. A move or an election opens seams too, but only until the reports
// of both machines have arrived, which takes less than settle.
func (a *audit) watch(sum *Summary, now, settle time.Duration) int {
	seams := sum.Seams
	seams.add(keys.Span{Start: keys.Everything.End, End: keys.Everything.Start})
	for i, value := range seams {
		if value != a.seams[i] {
			a.since[i], a.missing = now, 0
		}
		if value == 0 {
			a.torn &^= 1 << i
		} else if now-a.since[i] >= settle {
			a.torn |= 1 << i
		}
	}
	a.seams = seams
	if seams == (Seams{}) {
		a.census, a.lasting = sum.Totals.Ranges, 0
	}
	if a.torn == 0 {
		return 0
	}
	// A split elsewhere raises the count and leaves the seams as they were.
	a.missing = max(a.missing, a.census-sum.Totals.Ranges)
	return max(a.missing, len(sum.Lost))
}

// ranges returns how many there are. A dead machine's last summary stands for a while beside those of its ranges' new
// leaders. So while the seams are open, a count above the census is believed only once it has held for a whole stretch.
// That cannot double it. Only presplitting does, whose moves keep the seams open while writes wait for the count.
func (a *audit) ranges(counted int, now, stretch time.Duration) int {
	if a.least = min(a.least, counted); now-a.leastSince >= stretch {
		a.least, a.lasting, a.leastSince = counted, a.least, now
	}
	if a.census == 0 || counted > 2*a.census {
		return counted
	}
	return max(a.census, a.lasting)
}

// steady reports whether a count of machines can be believed. One that changes
// its uplink is missed, or counted twice, for a beat or two, with all below it.
func (a *audit) steady(nodes int, now, settle time.Duration) bool {
	if nodes != a.nodes {
		a.nodes, a.nodesSince = nodes, now
	}
	steady := a.overview == nil || nodes == a.overview.Totals.Nodes ||
		now-a.nodesSince >= settle || now-a.lastSteady >= 2*settle
	if steady {
		a.lastSteady = now
	}
	return steady
}

// hidesOutage reports whether fewer ranges may be unavailable only because some are left out. One with
// no leader has no speaker while its seats settle on another, and counts as missing only after settle.
func (a *audit) hidesOutage(totals *Totals, missing int, now, settle time.Duration) bool {
	counted := totals.Ranges + missing
	// A dead machine's last summary may make up the census.
	hides := a.overview != nil && counted < max(a.census, a.covered) && totals.Unavailable+missing < a.overview.Totals.Unavailable && now-a.lastCovered <= settle
	if !hides {
		a.covered, a.lastCovered = counted, now
	}
	return hides
}

// conclude is a summit's beat. Until it is sure that it is one, it only watches.
func (t *Tree) conclude(sum *Summary, sure bool) {
	settle := 2*t.beat() + time.Duration(sum.Totals.Relays)*reportLead/2
	t.overlookUplinkChanges(&sum.Totals)
	missing := t.audit.watch(sum, t.now, settle)
	ranges := t.audit.ranges(sum.Totals.Ranges+missing, t.now, 2*downlinkBeats*t.beat()+settle)
	hides := t.audit.hidesOutage(&sum.Totals, missing, t.now, settle)
	if steady := t.audit.steady(sum.Totals.Nodes, t.now, settle); !sure || !steady || hides {
		return
	}
	t.electTop(sum.Nominees)
	o := &Overview{
		Totals: sum.Totals, Census: t.audit.census, Torn: t.audit.torn,
		Silent: sum.Silent, Problems: sum.Problems, Zones: sum.Zones, Leavers: sum.Leavers, Heavy: sum.Heavy, Exposure: worthTelling(sum.Exposure),
	}
	if missing > 0 {
		o.Totals.Unavailable += missing
		o.Totals.UnderReplicated += missing
		lost := sampleProblems(slices.Concat(sum.Lost, t.lostBySeams()))
		o.Problems = sampleProblems(slices.Concat(lost, sum.Problems))
		if missing > len(lost) {
			o.Problems = append(o.Problems, Problem{Severity: Lost, Text: fmt.Sprintf(
				"no seat reports for %d of the ranges; bring back the nodes that are down or cut off", missing)})
		}
	}
	totals := &o.Totals
	totals.Ranges = ranges
	for _, part := range []*int{&totals.Unavailable, &totals.UnderReplicated, &totals.Partial, &totals.Unchecked, &totals.ZoneBound} {
		*part = min(*part, ranges)
	}
	t.adopt(o)
}

// lostBySeams names missing ranges without waiting for their neighbours, where
// the summit's own table allows. A bucket that holds just the hash of a key
// shows that a range ends there and none begins.
func (t *Tree) lostBySeams() []Problem {
	a := &t.audit
	var lost []Problem
	var runsOn *keys.Key // the end of the last lost range, if the next is lost too
	for _, row := range t.table.rows {
		r := row.route
		bucket, value := seam(r.Span.Start)
		if len(lost) < a.missing && (a.torn&(1<<bucket) != 0 && a.seams[bucket] == value || runsOn != nil && *runsOn == r.Span.Start) {
			lost, runsOn = append(lost, lostRange(r, nil)), nil
			if bucket, _ := seam(r.Span.End); a.seams[bucket] == 0 {
				runsOn = &r.Span.End
			}
		}
	}
	return lost
}

// adopt takes an overview as the current one, and looks into its tears.
func (t *Tree) adopt(o *Overview) {
	a := &t.audit
	fresh := o.Torn
	if a.overview != nil && t.now < a.nextProbe {
		fresh &^= a.overview.Torn
	} else {
		a.nextProbe = t.now + probeAgain
	}
	if o.Totals.Nodes > t.totals().Nodes {
		for _, s := range t.seats {
			t.retrySilent(s)
		}
	}
	a.overview = o
	if o.Census > 0 {
		a.census = o.Census
	}
	if fresh == 0 {
		return
	}
	inTear := func(k keys.Key) bool {
		bucket, _ := seam(k)
		return fresh&(1<<bucket) != 0
	}
	for _, s := range t.seats {
		if s.speaking {
			sides := when(inTear(s.route.Span.Start), isLeft) | when(inTear(s.route.Span.End), isRight)
			t.probe(s, func(l *link) bool { return l.relation&sides != 0 })
		}
	}
}

func (t *Tree) totals() Totals {
	if t.audit.overview == nil {
		return Totals{}
	}
	return t.audit.overview.Totals
}

// Status returns the cluster's health as last heard, without its id. It is
// false until the machine has heard or made an overview that counts a range.
func (t *Tree) Status() (protocol.Status, bool) {
	o := t.audit.overview
	if o == nil || o.Totals.Ranges == 0 {
		return protocol.Status{}, false
	}
	status := protocol.Status{
		Nodes: o.Totals.Nodes, Ranges: o.Totals.Ranges, TreeHeight: max(int(o.Totals.Height), min(o.Totals.Ranges, 2)),
		RangesUnderReplicated: o.Totals.UnderReplicated, RangesUnavailable: o.Totals.Unavailable, RangesPartial: o.Totals.Partial,
		RangesUnchecked: o.Totals.Unchecked, OnlyChecking: o.Totals.Unchecked > 0 && o.Totals.UnderReplicated+o.Totals.Unavailable+len(o.Silent) == 0,
		Bytes: o.Totals.Bytes, PointsWrittenRate: o.Totals.WriteRate, PointsReadRate: o.Totals.ReadRate,
		NodesUpgraded: min(o.Totals.Upgraded, o.Totals.Nodes), RangesUpgrading: min(o.Totals.Behind, o.Totals.Ranges),
		SilentNodes: append([]string{}, o.Silent...), Problems: []string{}, Warnings: o.warnings(),
	}
	for _, p := range o.Problems {
		status.Problems = append(status.Problems, p.Text)
		status.OnlyChecking = status.OnlyChecking && p.Severity == Unchecked
	}
	return status, true
}

func (o *Overview) warnings() (warnings []string) {
	if n := o.Totals.Partial; n > 0 {
		warnings = append(warnings, fmt.Sprintf("%d of the ranges may lack acknowledged points after an accepted loss or an incomplete restore, and give only partial answers; "+
			"`meterline loss list` names the keys: finish the restore, or send that data again, and run `meterline loss resent`", n))
	}
	return append(warnings, o.zoneWarnings()...)
}

// Leavers counts the machines that are leaving or would, and names the first few: those that have begun, and then by name.
func (t *Tree) Leavers() (count int, first []string) {
	if o := t.audit.overview; o != nil {
		for _, leaver := range o.Leavers {
			first = append(first, leaver.Name)
		}
	}
	return t.totals().Leavers, first
}

// Mean returns the means over all live machines, or this one's own figures
// before any are known. Fill is Bytes over Capacity.
func (t *Tree) Mean() (fill, load, seats float64) {
	sum := t.totals()
	if sum.Nodes <= 0 {
		sum = t.ownTotals()
	}
	n := float64(sum.Nodes)
	return sum.Fill / n, sum.Load / n, float64(sum.Seats) / n
}

func (t *Tree) ownTotals() Totals {
	own := Totals{Nodes: 1, Seats: t.machine.Seats, Fill: fill(&t.machine), Load: t.machine.Load, Upgraded: count(t.upgraded), Behind: t.behind}
	own.addPresplitting(t.youth.own)
	return own
}

// SetUpgrade gives this machine's part of Totals.Upgraded and Totals.Behind.
func (t *Tree) SetUpgrade(upgraded bool, behind int) { t.upgraded, t.behind = upgraded, behind }
