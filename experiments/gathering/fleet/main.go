// Command fleet simulates scattered writes on thousands of one-core servers. Writers, couriers and gatherers are the real ones.
// Ranges only answer, so it says what each machine's calls cost, and nothing of whether points are saved right.
package main

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"

	"meterline/internal/caller/gather"
	"meterline/internal/cluster"
	"meterline/internal/node/tree"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

var (
	servers     = flag.Int("servers", 350, "machines")
	pointRanges = flag.Float64("points", 3.5, "ranges of points for each")
	entryRanges = flag.Int("directory", 1, "ranges of the directory for each")
	rate        = flag.Int("rate", 400, "batches a second")
	batchPoints = flag.Int("batch", 500, "points in one, which cost as much as 5,000")
	newShare    = flag.Float64("new", 0.5, "new meters in the mean batch")
	unknown     = flag.Float64("unknown", 0, "share of all meters that no range has at the start")
	stolen      = flag.Float64("stolen", 0.02, "share of the machines whose hosts take two fifths of their time")
	stopLength  = flag.Duration("stop", 200*time.Millisecond, "longest time for which such a host stops its machine")
	weak        = flag.Float64("weak", 0, "share of the machines that have only two fifths as much to spare")
	backlog     = flag.Duration("backlog", 0, "for how long batches have been failing at the start, as when ranges were being cut")
	itemCost    = flag.Duration("item", 0, "price of one request in a parcel and of its answer, at each end")
	storeCost   = flag.Duration("store", 0, "price of a point at its leader")
	packet      = flag.Duration("packet", 150*time.Microsecond, "price of a message and its acknowledgement, at each end")
	spare       = flag.Float64("spare", 0.3, "share of a core that replication and the host leave")
	dial        = flag.Duration("dial", 200*time.Millisecond, "longest delay of a link that has been idle")
	stall       = flag.Duration("stall", 5*time.Second, "the same, at the start")
	ramp        = flag.Duration("ramp", 0, "time in which the load grows from a twentieth")
	seconds     = flag.Int("seconds", 40, "length of the run")
	kill        = flag.Duration("kill", 0, "when the victims fall silent")
	halt        = flag.Duration("halt", 0, "for how long one range then has no leader")
	victims     = flag.String("victims", "gcooooo", "a letter for each gatherer, courier and other machine, and s for each gatherer that only slows down")
	slowdown    = flag.Float64("slowdown", 4, "how many times as long those then take for all work")
	throttled   = flag.Int("throttled", 0, "gatherers whose work always waits so long for the core that they count as busy")
	bodyCost    = flag.Duration("body", 0, "price of taking in and parsing a batch's lines, at each try")
	resendFor   = flag.Duration("resend", 30*time.Second, "how long a failed batch is sent again each second")
	burst       = flag.Duration("burst", 0, "when reads begin to stall a quarter of the machines, for half of the time")
	refuse      = flag.Bool("refuse", false, "whether those then refuse writes for their waits")
	presplit    = flag.Duration("presplit", 0, "how long the plan keeps writes waiting at the start, if they have 256 points")
	tickets     = flag.Bool("tickets", false, "whether the cluster is at version 6, and so has no relay")
	verbose     = flag.Bool("v", false, "whether to print why each write failed")
	reportEvery = flag.Int("every", 5, "seconds that a line covers")
	seed        = flag.Uint64("seed", 1, "of the dice")
)

const (
	fullBatch                          = 5000
	byteCost, pointCost, handshakeCost = 10 * time.Nanosecond, 400 * time.Nanosecond, 1500 * time.Microsecond
	writeTimeout, failover             = 3500 * time.Millisecond, 1500 * time.Millisecond
	// Every meter reports once in so long.
	interval = 10 * time.Second
	// A search learns of so many neighbours.
	siblings   = 8
	newChannel = "new"
)

var (
	dice     *rand.Rand
	began    = now
	machines []*machine
	byAddr   = map[string]*machine{}
	ranges   []cluster.Route
	feeders  []string
	plan     protocol.GatherPlan
	tally    = map[string]int{}
	waits    []time.Duration
	overdue  = map[*batch.Builder]bool{}

	offered, unsaved, abandoned int
)

func main() {
	flag.Parse()
	periods, all, clearAt := run(), period{}, 0
	for i, p := range periods {
		all.waits, all.failed = append(all.waits, p.waits...), all.failed+p.failed
		if p.overdue > 0 {
			clearAt = (i + 2) * *reportEvery
		}
	}
	slices.Sort(all.waits)
	fmt.Printf("in all: %d of %d batches saved, %d failed tries, %d given up, no backlog from %d s%s\n", len(all.waits), offered, all.failed, abandoned, clearAt, quantiles(all.waits))
}

// period is what came of reportEvery seconds.
type period struct {
	waits  []time.Duration
	failed int
	// overdue counts the batches that, at its end, had failed and were not yet saved.
	overdue int
}

// run prints a line for each period. It is for one run in a process.
func run() (periods []period) {
	dice = rand.New(rand.NewPCG(*seed, 0))
	for i := range *servers {
		m := newMachine("node" + strconv.Itoa(i))
		machines, byAddr[m.addr] = append(machines, m), m
	}
	cutRanges()
	gatherers, carriers := drawPlan()
	for i, m := range machines {
		after(gather.GaugeEvery*time.Duration(i)/time.Duration(*servers), func() { m.gauge(0) })
	}
	early := int(backlog.Seconds() * float64(*rate))
	for number := range early {
		points, dueAt := batchOf(number), now-*backlog+time.Duration(number)*time.Second/time.Duration(*rate)
		after(upTo(writeTimeout+time.Second), func() { write(points, dueAt) })
	}
	collect(early)
	for _, m := range machines[*servers-int(*weak*float64(*servers)):] {
		m.spare *= 0.4
	}
	for _, m := range machines[:int(*stolen*float64(*servers))] {
		after(upTo(time.Second), m.steal)
	}
	for _, m := range gatherers[:*throttled] {
		m.throttled = true
	}
	if *kill > 0 {
		after(*kill, func() {
			for _, m := range gatherers[:strings.Count(*victims, "s")] {
				m.slowness *= *slowdown
			}
			strike(gatherers, strings.Count(*victims, "g"))
			strike(carriers, strings.Count(*victims, "c"))
			strike(slices.DeleteFunc(slices.Clone(machines), func(m *machine) bool {
				return slices.Contains(gatherers, m) || slices.Contains(carriers, m)
			}), strings.Count(*victims, "o"))
		})
	}
	for i := 0; *burst > 0 && i < *servers; i += 4 {
		after(*burst+upTo(time.Second), machines[i].flood)
	}
	for range *seconds / *reportEvery {
		pass(time.Duration(*reportEvery) * time.Second)
		periods = append(periods, period{waits, tally["failed"], len(overdue)})
		report(gatherers, carriers)
	}
	return periods
}

func strike(among []*machine, count int) {
	for _, m := range among {
		if count > 0 && !m.dead {
			m.die()
			count--
		}
	}
}

// cutRanges gives each feeder one.
func cutRanges() {
	starts := []keys.Key{keys.Everything.Start}
	for i := range int(*pointRanges * float64(*servers)) {
		feeders = append(feeders, strconv.Itoa(i+1))
		starts = append(starts, keys.Feeders(feeders[i], feeders[i]).Start)
	}
	for i := 1; i < *entryRanges**servers; i++ {
		starts = append(starts, keys.Directory(strconv.Itoa(i*50_000 / *entryRanges)).Start)
	}
	slices.SortFunc(starts, keys.Key.Compare)
	for i, end := range append(starts[1:], keys.Everything.End) {
		r := cluster.Route{Descriptor: cluster.Descriptor{ID: cluster.RangeID(i + 1), Span: keys.Span{Start: starts[i], End: end}}, Leader: 1}
		for seat, at := range dice.Perm(*servers)[:cluster.Voters] {
			addr := machines[at].addr
			r.Seats = append(r.Seats, cluster.Seat{ID: cluster.SeatID(seat + 1), Node: cluster.Node{Name: addr, Addr: addr}, Keeper: seat < 3})
		}
		ranges = append(ranges, r)
	}
}

// drawTop gives the ranges levels, and returns those with the largest subtrees.
func drawTop() (top []tree.TopEntry) {
	for i := range ranges {
		for dice.IntN(tree.Branching) == 0 {
			ranges[i].Level++
		}
	}
	ranges[0].Level = cluster.RootLevel
	for i, r := range ranges {
		entry, end, weight, highest := tree.TopEntry{Route: &ranges[i]}, i+1, 1.0, uint8(0)
		for ; end < len(ranges) && ranges[end].Level < r.Level; end++ {
			if level := ranges[end].Level; level >= highest {
				entry.NoteChild(&ranges[end], weight)
				highest, weight = level, weight+math.Pow(tree.Branching, float64(level))
			}
		}
		if entry.Reach, entry.Weight = ranges[end-1].Span.End, uint32(weight); r.Level > 0 {
			top = append(top, entry)
		}
	}
	slices.SortStableFunc(top, func(a, b tree.TopEntry) int { return cmp.Compare(b.Weight, a.Weight) })
	top = top[:min(len(top), tree.DefaultTopSize)]
	slices.SortFunc(top, func(a, b tree.TopEntry) int { return cmp.Compare(a.Route.ID, b.Route.ID) })
	return top
}

func rangeAt(key keys.Key) int {
	return sort.Search(len(ranges), func(i int) bool { return key.Less(ranges[i].Span.End) })
}

func drawPlan() (gatherers, carriers []*machine) {
	plan = *tree.PlanOf(drawTop(), *servers, len(ranges))
	tree.SetBeat(&plan, *servers)
	largest, end := 0, len(ranges)
	for _, span := range slices.Backward(plan.Spans) {
		first := rangeAt(span.Start)
		gatherers, largest, end = append(gatherers, byAddr[span.Gatherers[0]]), max(largest, end-first), first
	}
	for _, addr := range slices.Concat(plan.Crews...) {
		carriers = append(carriers, byAddr[addr])
	}
	fmt.Println(len(ranges), "ranges,", len(gatherers), "spans of up to", largest, "ranges,", len(carriers), "couriers")
	return gatherers, carriers
}

func batchOf(number int) *batch.Builder {
	points, own := new(batch.Builder), rand.New(rand.NewPCG(uint64(number%(*rate*int(interval.Seconds()))), 0))
	var series []byte
	add := func(by *rand.Rand, channel string) {
		series = keys.AppendSeries(series[:0], feeders[by.IntN(len(feeders))], strconv.Itoa(by.IntN(*servers*50_000)), channel)
		points.Add(series, int64(number), 1)
	}
	for range *batchPoints {
		if own.Float64() < *unknown {
			add(own, newChannel)
		} else {
			add(own, "kw")
		}
		if dice.Float64()*float64(*batchPoints) < *newShare {
			add(dice, newChannel)
		}
	}
	offered, unsaved = offered+1, unsaved+1
	return points
}

// collect sends the batch of a number, and later the next.
func collect(number int) {
	write(batchOf(number), now)
	gap := time.Second / time.Duration(*rate)
	if now < began+*ramp {
		gap = time.Duration(float64(gap) * math.Pow(20, float64(began+*ramp-now)/float64(*ramp)))
	}
	after(upTo(2*gap), func() { collect(number + 1) })
}

// write goes through any live machine, as a collector with all their addresses does.
func write(points *batch.Builder, dueAt time.Duration) {
	m := machines[dice.IntN(*servers)]
	for m.dead {
		m = machines[dice.IntN(*servers)]
	}
	d := &driver{machine: m}
	op := m.router.Write(d, points, writeTimeout)
	m.onDeath = append(slices.DeleteFunc(m.onDeath, func(o orphan) bool { return o.op.Done() }), orphan{op, func() { write(points, dueAt) }})
	d.op, d.ended = op, func() {
		switch {
		case op.Err() == nil:
			waits, unsaved = append(waits, now-dueAt), unsaved-1
			delete(overdue, points)
		case now < dueAt+*resendFor:
			if tally["failed"]++; *verbose {
				fmt.Println(now-began, op.Err())
			}
			overdue[points] = true
			after(time.Second, func() { write(points, dueAt) })
		default:
			tally["abandoned"]++
			unsaved, abandoned = unsaved-1, abandoned+1
			delete(overdue, points)
		}
	}
	if *bodyCost > 0 {
		m.work(*bodyCost, d.step)
	} else {
		d.step()
	}
}

func report(gatherers, carriers []*machine) {
	fmt.Printf("%3.0f s: %4d batches/s, %5d unsaved", (now - began).Seconds(), len(waits) / *reportEvery, unsaved)
	slices.Sort(waits)
	fmt.Print(quantiles(waits))
	fmt.Printf("; gatherers %s; couriers %s; all %s;", load(gatherers), load(carriers), load(machines))
	for _, name := range slices.Sorted(maps.Keys(tally)) {
		fmt.Print(" ", name, " ", tally[name])
	}
	fmt.Println()
	for _, m := range machines {
		m.used, m.packets = 0, 0
	}
	tally, waits = map[string]int{}, nil
}

func quantiles(ascending []time.Duration) string {
	if len(ascending) == 0 {
		return ""
	}
	return fmt.Sprintf(", p50 %.2f p99 %.2f s", ascending[len(ascending)/2].Seconds(), ascending[len(ascending)*99/100].Seconds())
}

// load gives the mean and the most of messages a second, and likewise of the CPU asked for.
func load(of []*machine) string {
	sum, most, used, all := 0, 0, time.Duration(0), time.Duration(0)
	for _, m := range of {
		sum, most, used, all = sum+m.packets, max(most, m.packets), max(used, m.used), all+m.used
	}
	count, percent := max(len(of), 1), 100/float64(*reportEvery)
	return fmt.Sprintf("%d/%d %.0f/%.0f%%", sum/count / *reportEvery, most / *reportEvery, percent*all.Seconds()/float64(count), percent*used.Seconds())
}
