package treesim

import (
	"bytes"
	"encoding/json"
	"flag"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/node/tree"
)

var moreSeeds = flag.Int("seeds", 1, "multiply the number of seeds that each test tries")

func seeds(n int) int { return n * *moreSeeds }

func TestGrowthOverALossyWire(t *testing.T) {
	t.Parallel()
	for seed := range uint64(seeds(2)) {
		w := newWorld(Config{Machines: 32, Ranges: 150, Seed: seed, KeyOrder: seed%2 == 0, Loss: 0.05, Wire: true})
		w.grow(len(w.unsplit), 2*time.Second)
		w.finishMoves()
		expectHealed(t, w, "growth", 20)
		w.run(3 * time.Second)
		if status, _ := w.ring[0].tree.Status(); status.TreeHeight != w.shape().height {
			t.Errorf("seed %d: status gives height %d, want %d", seed, status.TreeHeight, w.shape().height)
		}
	}
}

func TestFaults(t *testing.T) {
	t.Parallel()
	for seed := range uint64(seeds(1)) {
		w := grown(t, Config{Machines: 80, Ranges: 300, Seed: seed})
		if around := w.searchAroundEach(100, 20); around.Failed > 0 {
			t.Errorf("seed %d: searches under a dead high range: %s", seed, around)
		}
		for _, s := range w.highRanges()[:2] {
			o := w.measureOutage(s, 100)
			if o.Searches.Failed > 0 || o.Counted == Failed || o.Named == Failed {
				t.Errorf("seed %d: with range %s dead: %+v", seed, s.ID, o)
			}
			expectHealed(t, w, "an outage", 0)
		}
		w.measurePartition(0.3, len(w.unsplit), 0)
		expectHealed(t, w, "a partition", 0)
		w.measureBlackout(true, 0)
		expectHealed(t, w, "a blackout", 0)
		w.measureBlackout(false, 0)
		expectHealed(t, w, "a blackout that lost all hints", 0)
	}
}

// A seat that spoke for its range on the far side of a partition has been told
// of splits that its leader never heard of.
func TestSplitsOnBothSidesOfAPartition(t *testing.T) {
	t.Parallel()
	for seed := range uint64(seeds(2)) {
		w := newWorld(Config{Machines: 64, Ranges: 400, Seed: seed})
		w.grow(300, 3*time.Second)
		w.finishMoves()
		if h := w.measurePartition(0.4, len(w.unsplit), 50); h.Links == Failed || h.Links > 10 || h.Searches.Failed > 0 {
			t.Errorf("seed %d: seconds to right links / status: %s", seed, h)
		}
	}
}

func TestSearchesUnderChurn(t *testing.T) {
	t.Parallel()
	w := grown(t, Config{Machines: 100, Ranges: 500, Seed: 1})
	cold, warm := w.measureChurn(2, 500)
	if cold.Failed > 0 || cold.Hops.P99 > 6 || warm.Failed > 0 {
		t.Errorf("cold: %s; warm: %s", cold, warm)
	}
	// No client can know that a machine has gone until it has called it, so a
	// second hop is allowed for that alone.
	if warm.Avoidable > 0 || warm.Hops.Max > 2 {
		t.Errorf("warm: %s; %d took more than one hop from a running seat of the range", warm, warm.Avoidable)
	}
}

func TestWarmSearchesTakeOneHop(t *testing.T) {
	t.Parallel()
	w := grown(t, Config{Machines: 100, Ranges: 500, Seed: 1})
	if _, warm := w.measureChurn(2, burstClients); warm.Failed > 0 || warm.OneHop < 0.99 {
		t.Errorf("%s, with %s in one hop", warm, percent(warm.OneHop))
	}
}

func TestCopiedTopCoolsTheRoot(t *testing.T) {
	t.Parallel()
	busiest := func(topSize int) float64 {
		w := grown(t, Config{Machines: 200, Ranges: 400, Seed: 1, TopSize: topSize})
		return w.coldSearches(&tally{}, w.sample(1000)).result().Busiest
	}
	if plain, copied := busiest(1), busiest(tree.DefaultTopSize); copied > plain/2 {
		t.Errorf("the busiest machine saw %s of searches, and %s in the plain tree", percent(copied), percent(plain))
	}
}

func TestIdleTrafficIsFlat(t *testing.T) {
	t.Parallel()
	for _, machines := range []int{100, 400} {
		w := grown(t, Config{Machines: machines, Ranges: 2, Seed: 1})
		if idle := w.measureIdle(); idle.Messages.Mean > 2.5 || idle.Messages.Max > 30 || idle.Peers.Mean > 3 || idle.Bytes.Mean > 2000 {
			t.Errorf("%d machines: %+v", machines, idle)
		}
	}
}

func TestSeatlessMachineOutlivesItsSeeds(t *testing.T) {
	t.Parallel()
	w := grown(t, Config{Machines: 40, Ranges: 20, Seed: 1})
	m := w.join(0)
	w.run(5 * time.Second)
	w.switchOff(m, true)
	// Its seeds go, and so do all the machines that it knew to hold the root.
	gone := slices.Clone(w.spans[0].on)
	for _, addr := range m.seeds {
		gone = append(gone, w.byAddr[addr])
	}
	for _, old := range gone {
		if !old.leaving {
			w.replace(old, false, time.Second)
			w.finishMoves()
		}
	}
	w.switchOn(m)
	expectHealed(t, w, "a long absence", 5)
	for _, s := range w.shape().spans {
		if hops, ok := w.newClient(m).find(s); !ok || hops > 5 {
			t.Errorf("search for %s: found %v in %d hops", s.ID, ok, hops)
		}
	}
}

func TestFindIsAnsweredByAnotherSeat(t *testing.T) {
	t.Parallel()
	w := grown(t, Config{Machines: 40, Ranges: 100, Seed: 1})
	high := w.highRanges()[0]
	for _, m := range slices.Clone(high.on) {
		w.switchOff(m, false)
	}
	for _, s := range w.sample(20) {
		m := w.anyRunning()
		others := slices.ContainsFunc(s.on, func(other *machine) bool { return other != m && other.tree != nil })
		w.tell(m, func(t *tree.Tree) { t.Find(w.now, s.Span.Start) })
		var found []tree.Found
		w.runUntil(5*time.Second, tickEvery, func() bool { found = m.tree.Found(); return len(found) > 0 })
		if others != (len(found) == 1) || others && !reflect.DeepEqual(found[0].Route.Descriptor, s.Descriptor) {
			t.Errorf("%s looked for %s and found %+v", m.node.Name, s.ID, found)
		}
	}
}

func TestCandidatesAreLightLiveAndVaried(t *testing.T) {
	t.Parallel()
	w := grown(t, Config{Machines: 120, Ranges: 240, Seed: 1})
	off := w.anyRunning()
	w.switchOff(off, false)
	w.run(20 * time.Second)
	_, _, mean := w.anyRunning().tree.Mean()
	if want := float64(w.count*cluster.Voters-len(off.held)) / 119; math.Abs(mean-want) > 0.01 {
		t.Errorf("mean seats %.2f, want %.2f", mean, want)
	}
	lightest := map[string]int{}
	for _, m := range w.running() {
		candidates := m.tree.Candidates()
		inZone := map[string]bool{}
		for _, c := range candidates {
			inZone[c.Node.Zone] = true
			if c.Node == off.node || c.Node == m.node {
				t.Errorf("%s is offered %s", m.node.Name, c.Node.Name)
			}
		}
		best := slices.MinFunc(candidates, func(a, b cluster.Machine) int { return a.Seats - b.Seats })
		if len(inZone) != zones || float64(best.Seats) >= mean {
			t.Errorf("%s has candidates in %d zones, the lightest with %d seats; the mean is %.1f", m.node.Name, len(inZone), best.Seats, mean)
		}
		lightest[best.Node.Name]++
	}
	for name, chosen := range lightest {
		if chosen > 60 {
			t.Errorf("%d of 119 machines would choose %s", chosen, name)
		}
	}
}

func TestASeatlessMachineIsWidelyKnown(t *testing.T) {
	t.Parallel()
	w := grown(t, Config{Machines: 200, Ranges: 400, Seed: 1})
	joiner := w.join(0)
	w.run(15 * time.Second)
	knowing := 0
	for _, m := range w.running() {
		if slices.ContainsFunc(m.tree.Candidates(), func(c cluster.Machine) bool { return c.Node == joiner.node }) {
			knowing++
		}
	}
	if t.Logf("%d of 200 machines have it as a candidate", knowing); knowing < 60 {
		t.Error("too few")
	}
}

func TestLightMachineKeepsOfferingItself(t *testing.T) {
	t.Parallel()
	w := grown(t, Config{Machines: 40, Ranges: 100, Seed: 1})
	joiner := w.join(0)
	offers := 0
	w.watch = func(p packet) {
		if p.from != joiner || p.message.Offer == nil {
			return
		}
		offers++
		w.after(tickEvery, func() {
			if !slices.ContainsFunc(p.to.held, func(s *span) bool { return s.leader == p.to }) ||
				!slices.ContainsFunc(p.to.tree.Candidates(), func(c cluster.Machine) bool { return c.Node == joiner.node }) {
				t.Errorf("%s leads nothing, or has not taken up the offer", p.to.node.Name)
			}
		})
	}
	w.run(15 * time.Second)
	if offers < 3 || offers > 8 {
		t.Errorf("%d offers in 15 s; want a few, slowing down", offers)
	}
}

func TestCoresDoNotChangeTheOutcome(t *testing.T) {
	t.Parallel()
	outcome := func(cores int) []byte {
		w := grown(t, Config{Machines: 150, Ranges: 100, Seed: 1, Cores: cores})
		return slices.Concat(w.ring[0].tree.Hints(), w.ring[77].tree.Hints(), w.ring[149].tree.Hints())
	}
	if !bytes.Equal(outcome(1), outcome(4)) {
		t.Error("the same seed gave different hints")
	}
}

func TestChecksNoticeABrokenTree(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{Machines: 40, Ranges: 100, Seed: 1, Loss: 1})
	w.grow(len(w.unsplit), time.Second)
	w.finishMoves()
	if w.badLinks() == 0 || w.statusRight(0)() {
		t.Error("a check passed although no tree message was delivered")
	}
	s := w.sample(1)[0]
	for _, m := range s.on {
		m.tree.Release(s.ID, cluster.Route{})
	}
	if w.coldSearches(&tally{}, []*span{s}).failed != 1 {
		t.Error("a search passed although no machine would answer for the range")
	}
}

func TestReport(t *testing.T) {
	t.Parallel()
	var in, out bytes.Buffer
	for _, machines := range []int{100, 1000} {
		some := Spread{Mean: 2, P99: 3, Max: 4}
		found := Searches{Hops: some, Busiest: 0.01}
		r := Result{
			Config: Config{Machines: machines, Ranges: 1000, TopSize: tree.DefaultTopSize}, Cold: found, Burst: found,
			Join: Join{Hops: some, Messages: some}, Idle: Idle{Peers: some}, Blackout: Healing{Links: Failed},
		}
		if err := json.NewEncoder(&in).Encode(r); err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir()
	cmd := Command()
	cmd.SetArgs([]string{"report", "--plots", dir})
	cmd.SetIn(&in)
	cmd.SetOut(&out)
	if err := cmd.Execute(); err != nil || !strings.Contains(out.String(), "FAILED") {
		t.Fatalf("%v\n%s", err, &out)
	}
	for _, c := range charts {
		if svg, err := os.ReadFile(filepath.Join(dir, c.file+".svg")); err != nil || !bytes.Contains(svg, []byte("(simulated)")) {
			t.Errorf("plot %s: %v", c.file, err)
		}
	}
}
