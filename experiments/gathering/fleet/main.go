// Command fleet simulates scattered writes on thousands of one-core servers. Writers, couriers and gatherers are the real ones.
// Ranges only answer, so it says what each machine's calls cost, and nothing of whether points are saved right.
package main

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"meterline/internal/caller/route"
	"meterline/internal/cluster"
	"meterline/internal/node/tree"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

var (
	servers     = flag.Int("servers", 350, "machines, each of which leads 12 ranges")
	doors       = flag.Int("doors", 149, "those that batches come through")
	rate        = flag.Int("rate", 400, "batches a second")
	batchPoints = flag.Int("batch", 500, "points in one, which cost as much as 5,000")
	newShare    = flag.Float64("new", 0.5, "new meters in the mean batch")
	couriers    = flag.Bool("couriers", true, "whether the plan has any")
	leastSpan   = flag.Int("span", 45, "ranges in the least span")
	packet      = flag.Duration("packet", 150*time.Microsecond, "price of a message and its acknowledgement, at each end")
	spare       = flag.Float64("spare", 0.45, "share of a core that replication and the host leave")
	dial        = flag.Duration("dial", 200*time.Millisecond, "longest delay of a link that has been idle")
	stall       = flag.Duration("stall", 5*time.Second, "the same, at the start")
	seconds     = flag.Int("seconds", 40, "length of the run")
	kill        = flag.Duration("kill", 0, "when the victims fall silent")
	victims     = flag.String("victims", "gcooooo", "a letter for each gatherer, courier and other machine")
	queueLimit  = flag.Duration("queue", route.CarriedQueueLimit, "wait for the core from which new carried writes are refused")
	burst       = flag.Duration("burst", 0, "when reads begin to stall a quarter of the machines, for half of the time")
	refuse      = flag.Bool("refuse", false, "whether those then refuse writes for their waits")
	seed        = flag.Uint64("seed", 1, "of the dice")
)

const (
	fullBatch                          = 5000
	byteCost, pointCost, handshakeCost = 10 * time.Nanosecond, 400 * time.Nanosecond, 1500 * time.Microsecond
	writeTimeout, failover             = 3500 * time.Millisecond, 1500 * time.Millisecond
	// A failed batch is sent again each second, for resendFor.
	resendFor   = 30 * time.Second
	reportEvery = 5
	topRanges   = 235 // those of points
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
	unsaved  int
)

func main() {
	flag.Parse()
	dice = rand.New(rand.NewPCG(*seed, 0))
	for i := range *servers {
		m := newMachine("node" + strconv.Itoa(i))
		machines, byAddr[m.addr] = append(machines, m), m
	}
	cutRanges()
	gatherers, carriers := drawPlan()
	gap := time.Second * time.Duration(*doors) / time.Duration(*rate)
	for _, m := range machines[:*doors] {
		after(upTo(gap), func() { m.collect(gap) })
	}
	if *kill > 0 {
		after(*kill, func() {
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
	for range *seconds / reportEvery {
		pass(reportEvery * time.Second)
		report(gatherers, carriers)
	}
}

// strike spares the doors, whose batches would be lost with them.
func strike(among []*machine, count int) {
	for _, m := range among {
		if count > 0 && !m.dead && slices.Index(machines, m) >= *doors {
			m.dead, m.diedAt, count = true, now, count-1
		}
	}
}

// cutRanges gives each feeder one, and the directory one for each machine.
func cutRanges() {
	starts := []keys.Key{keys.Everything.Start}
	for i := range 11 * *servers {
		feeders = append(feeders, strconv.Itoa(i+1))
		starts = append(starts, keys.Feeders(feeders[i], feeders[i]).Start)
	}
	for i := 1; i < *servers; i++ {
		starts = append(starts, keys.Directory(strconv.Itoa(i*50_000)).Start)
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

// drawPlan cuts, as the tree does, only at the few ranges of its top.
func drawPlan() (gatherers, carriers []*machine) {
	plan = protocol.GatherPlan{Ranges: len(ranges), Pace: protocol.MaxWavePace}
	cuts := []int{0, len(feeders)}
	for _, cut := range dice.Perm(len(feeders))[:topRanges] {
		if at, _ := slices.BinarySearch(cuts, cut); cut > 0 && min(cut-cuts[at-1], cuts[at]-cut) >= *leastSpan {
			cuts = slices.Insert(cuts, at, cut)
		}
	}
	largest := 0
	for i, at := range dice.Perm(*servers)[:len(cuts)-1] {
		first := feeders[cuts[i]]
		span := protocol.GatherSpan{Start: keys.Feeders(first, first).Start, Gatherers: []string{machines[at].addr}}
		for _, seat := range ranges[cuts[i]].Seats[1:] {
			span.Gatherers = append(span.Gatherers, seat.Node.Addr)
		}
		plan.Spans, gatherers, largest = append(plan.Spans, span), append(gatherers, machines[at]), max(largest, cuts[i+1]-cuts[i])
	}
	if *couriers {
		plan.Crews = tree.CrewsOf(plan.Spans)
	}
	for _, addr := range slices.Concat(plan.Crews...) {
		carriers = append(carriers, byAddr[addr])
	}
	fmt.Println(len(ranges), "ranges,", len(gatherers), "spans of up to", largest, "ranges,", len(carriers), "couriers")
	return gatherers, carriers
}

func (m *machine) collect(gap time.Duration) {
	unsaved++
	m.write(dice.Uint64(), now)
	after(gap/2+upTo(gap), func() { m.collect(gap) })
}

func (m *machine) write(seed uint64, dueAt time.Duration) {
	points, own := new(batch.Builder), rand.New(rand.NewPCG(seed, 0))
	var series []byte
	for range *batchPoints {
		channel := "kw"
		if own.Float64()*float64(*batchPoints) < *newShare {
			channel = newChannel
		}
		series = keys.AppendSeries(series[:0], feeders[own.IntN(len(feeders))], strconv.Itoa(own.IntN(*servers*50_000)), channel)
		points.Add(series, int64(dueAt), 1)
	}
	write := &driver{machine: m}
	op := m.router.Write(write, points, writeTimeout)
	write.op, write.ended = op, func() {
		switch {
		case op.Err() == nil:
			waits, unsaved = append(waits, now-dueAt), unsaved-1
		case now < dueAt+resendFor:
			tally["failed"]++
			after(time.Second, func() { m.write(seed, dueAt) })
		default:
			tally["abandoned"]++
			unsaved--
		}
	}
	write.step()
}

func report(gatherers, carriers []*machine) {
	fmt.Printf("%3.0f s: %4d batches/s, %5d unsaved", (now - began).Seconds(), len(waits)/reportEvery, unsaved)
	if slices.Sort(waits); len(waits) > 0 {
		fmt.Printf(", p50 %.2f p99 %.2f s", waits[len(waits)/2].Seconds(), waits[len(waits)*99/100].Seconds())
	}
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

// load gives the mean and the most of messages a second, and the most CPU asked for.
func load(of []*machine) string {
	sum, most, used := 0, 0, time.Duration(0)
	for _, m := range of {
		sum, most, used = sum+m.packets, max(most, m.packets), max(used, m.used)
	}
	return fmt.Sprintf("%d/%d %.0f%%", sum/max(len(of), 1)/reportEvery, most/reportEvery, 100*used.Seconds()/reportEvery)
}
