package balance

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/node/replica"
)

// The model runs one Balancer a machine, with no Raft and no points. It keeps
// what makes the job hard: reports are late, CPU is noisy and mispriced, copies
// are slow, and the tree shows everyone the same few light machines.

const (
	partnerLag, treeLag = 1500 * time.Millisecond, 3 * time.Second
	idleCores           = 0.01
	// truePrice is the cores really used for each one that the seats count.
	truePrice = 1.4
	copySlots = 4
)

type machine struct {
	node     cluster.Node
	disk     int64
	balancer *Balancer
	leaving  bool
	// downAt is when it stopped answering, or zero.
	downAt time.Duration
	// strain is the cores that it uses for work that no seat counts.
	strain   float64
	pressure float64

	ranges []*modelRange
	filter LoadFilter
	cpu    time.Duration
	cores  float64 // truly in use
	// reports ends with the present, and has one entry a tick.
	reports  []cluster.Machine
	partners []*machine
	ties     cluster.Ties
	// reseated means that partners and ties are out of date.
	reseated bool
	copied   int64
}

func (m *machine) report(lag time.Duration) cluster.Machine {
	return m.reports[max(len(m.reports)-1-int(lag/PlanEvery), 0)]
}

type model struct {
	rand     *rand.Rand
	policy   Policy
	now      time.Duration
	machines []*machine
	ranges   []*modelRange
	cells    []cell
	lastSeat cluster.SeatID

	// summary is what the tree has last told everyone.
	summary Surroundings
	light   []cluster.Machine
	lent    Surroundings // for its memory
	// unreported is the share of the bytes that the summary misses.
	unreported float64
	// flagged means that the summary says so.
	flagged bool
	// changes counts by kind what the balancers have begun.
	changes map[string]int
}

func newModel(seed uint64, machines, zones int) *model {
	w := &model{
		rand: rand.New(rand.NewPCG(seed, 0)), policy: DefaultPolicy(), now: time.Second,
		cells: make([]cell, max(machines*400, 20000)), changes: map[string]int{},
	}
	var nodes []cluster.Node
	for i := range machines {
		zone := ""
		if zones > 0 {
			zone = fmt.Sprint("z", i%zones)
		}
		nodes = append(nodes, w.add(zone).node)
	}
	r := &modelRange{w: w, id: cluster.RootRange, end: len(w.cells)}
	for i, node := range Founders(nodes) {
		r.seats = append(r.seats, w.newSeat(w.machine(node.Name), i < cluster.Copies, 0))
	}
	r.leader, w.ranges = r.seats[0], []*modelRange{r}
	r.reseat()
	return w
}

func (w *model) add(zone string) *machine {
	m := &machine{
		node: cluster.Node{Name: fmt.Sprint("m", len(w.machines)), Zone: zone}, disk: 1 << 40,
		balancer: New(w.policy, rand.New(rand.NewPCG(w.rand.Uint64(), 0)), slog.New(slog.DiscardHandler)),
	}
	w.machines = append(w.machines, m)
	return m
}

func (w *model) machine(name string) *machine {
	i, _ := strconv.Atoi(name[1:])
	return w.machines[i]
}

func (w *model) live() []*machine {
	return slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.downAt != 0 })
}

func (w *model) run(d time.Duration) {
	for end := w.now + d; w.now < end; {
		w.now += PlanEvery
		for _, m := range w.machines {
			m.ranges = m.ranges[:0]
		}
		for _, r := range w.ranges {
			r.tick()
			for _, s := range r.seats {
				s.on.ranges = append(s.on.ranges, r)
			}
		}
		for _, m := range w.live() {
			if m.reseated {
				m.findPartners()
			}
			w.work(m)
		}
		if w.now%time.Second == 0 {
			w.summarize()
		}
		for _, m := range w.live() {
			w.plan(m)
		}
	}
}

func (m *machine) findPartners() {
	var fellows []string
	m.partners, m.reseated = m.partners[:0], false
	for _, r := range m.ranges {
		for _, s := range r.seats {
			if s.on == m {
				continue
			}
			if fellows = append(fellows, s.on.node.Name); !slices.Contains(m.partners, s.on) {
				m.partners = append(m.partners, s.on)
			}
		}
	}
	m.ties = cluster.TiesTo(fellows)
}

// work has a machine copy, use its cores and report.
func (w *model) work(m *machine) {
	report := cluster.Machine{Node: m.node, Capacity: m.disk, Cores: 1, Seats: len(m.ranges), Leaving: m.leaving, Pressure: m.pressure}
	var copying []*seat
	for _, r := range m.ranges {
		for _, s := range r.seats {
			if s.on != m {
				continue
			}
			report.Work += r.writes().Seat(s.keeper, s == r.leader) + r.reads(s)
			if s == r.leader {
				report.Leads++
			}
			if s.keeper {
				report.Keeps++
				report.Bytes += int64(float64(r.sum.bytes) * (1 - s.lacks))
			}
			if s.keeper && s.lacks > 0 {
				copying = append(copying, s)
				s.size = r.sum.bytes
			}
		}
	}
	report.Copying, report.Ties = len(copying), m.ties
	copying = copying[:min(len(copying), copySlots)]
	copied := 0.0
	for _, s := range copying {
		share := min(s.lacks, copyRate*PlanEvery.Seconds()/float64(len(copying))/float64(max(s.size, 1)))
		s.lacks, copied = s.lacks-share, copied+share*float64(s.size)
	}
	m.copied += int64(copied)
	m.cores = idleCores + m.strain + truePrice*report.Work
	noisy := m.cores*(0.5+w.rand.Float64())*PlanEvery.Seconds() + copied*2e-9
	m.cpu += time.Duration(noisy * float64(time.Second))
	report.Load = min(m.filter.Update(w.now, m.cpu, report.Work), 1)
	m.reports = append(m.reports[max(len(m.reports)-int(treeLag/PlanEvery), 0):], report)
}

func (w *model) summarize() {
	var reports []cluster.Machine
	sum := Surroundings{}
	for _, m := range w.live() {
		report := m.report(treeLag)
		reports = append(reports, report)
		sum.MeanLoad += report.Load
		sum.MeanSeats += float64(report.Seats)
	}
	for _, r := range w.ranges {
		sum.MeanBytes += int64(float64(r.sum.bytes*cluster.Copies) * (1 - w.unreported))
	}
	n := len(reports)
	w.summary = Surroundings{Nodes: n, MeanBytes: sum.MeanBytes / int64(n), MeanLoad: sum.MeanLoad / float64(n), MeanSeats: sum.MeanSeats / float64(n), Undercounted: w.flagged}
	w.light = w.light[:0]
	for _, measure := range []func(*cluster.Machine) float64{
		func(m *cluster.Machine) float64 { return float64(m.Bytes) / float64(m.Capacity) },
		func(m *cluster.Machine) float64 { return float64(m.Seats) },
		func(m *cluster.Machine) float64 { return m.Load },
	} {
		w.rand.Shuffle(n, func(i, j int) { reports[i], reports[j] = reports[j], reports[i] })
		slices.SortStableFunc(reports, func(a, b cluster.Machine) int { return cmp.Compare(measure(&a), measure(&b)) })
		taken := map[string]int{}
		for _, report := range reports {
			if taken[report.Node.Zone]++; taken[report.Node.Zone] <= 4+n/50 {
				w.light = append(w.light, report)
			}
		}
	}
}

func (w *model) plan(m *machine) {
	led := make([]Range, 0, len(m.ranges))
	for _, r := range m.ranges {
		if r.leader.on == m && r.hasMajority() {
			led = append(led, Range{LedRange: r.view(), Do: r, Next: r.next()})
		}
	}
	if len(led) == 0 {
		return
	}
	around := w.summary
	around.Self, around.Partners, around.Strangers = m.report(0), w.lent.Partners[:0], w.lent.Strangers[:0]
	for _, other := range m.partners {
		if other.downAt == 0 {
			around.Partners = append(around.Partners, other.report(partnerLag))
		} else {
			around.Absent = append(around.Absent, Absence{other.node.Zone, w.now - other.downAt})
		}
	}
	for i := 0; i < 10 && len(w.light) > 0; i++ {
		light := w.light[w.rand.IntN(len(w.light))]
		same := func(other cluster.Machine) bool { return other.Node == light.Node }
		if light.Node != m.node && !slices.ContainsFunc(around.Strangers, same) &&
			!slices.ContainsFunc(m.partners, func(p *machine) bool { return p.node == light.Node }) {
			around.Strangers = append(around.Strangers, light)
		}
	}
	m.balancer.Plan(w.now, led, &around)
	w.lent = around
}

func (r *modelRange) view() *replica.LedRange {
	v := &r.lent
	*v = replica.LedRange{
		Leader: r.leader.id, Stats: cluster.RangeStats{Bytes: r.sum.bytes}, Writes: r.writes(), Settled: r.settled(),
		WideShare:  r.sum.wide / max(r.sum.reads, 1e-9),
		Descriptor: cluster.Descriptor{ID: r.id, Span: r.span, Seats: append(v.Descriptor.Seats[:0], make([]cluster.Seat, len(r.seats))...)},
		Members:    append(v.Members[:0], make([]replica.Member, len(r.seats))...),
	}
	for i, s := range r.seats {
		m := &v.Members[i]
		m.Seat = cluster.Seat{ID: s.id, Node: s.on.node, Keeper: s.keeper}
		m.Machine, m.Running, m.Whole, m.ReadLoad = s.on.report(partnerLag), s.on.downAt == 0 && !s.broken, s.whole(), r.reads(s)
		if s.keeper {
			m.Bytes = int64(float64(r.sum.bytes) * (1 - s.lacks))
		}
		if s.on.downAt != 0 {
			m.Silence = r.w.now - s.on.downAt
		}
		v.Descriptor.Seats[i] = m.Seat
	}
	return v
}
