package sim

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"meterline/internal/caller/route"
	"meterline/internal/cluster"
	"meterline/internal/node"
	"meterline/internal/node/replica"
	"meterline/internal/points/batch"
	"meterline/internal/points/chunk"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

var (
	traceLines  = flag.Int("trace-lines", 300, "how much of a failed story's trace to print")
	storySeeds  = flag.Uint64("story-seeds", 8, "seeds for each story")
	storyHashes = flag.Bool("story-hashes", false, "print the hash of each story's trace, and judge nothing")
)

// pointsRange is the founding range that holds the leftmost points.
const pointsRange = cluster.RootRange + 1

// tell runs a story on a calm, loaded cluster of seven, under several seeds.
func tell(t *testing.T, story func(*world)) {
	t.Helper()
	tellShaped(t, func(w *world) {
		w.shape.machines, w.shape.policy.MinSplitBytes = 7, pick[int64](w, 2000, 8000, 1<<30)
	}, story)
}

// script runs a story that needs the ranges to stay as it arranges them. With
// five machines and no splits by size, the balancer has nothing to move.
func script(t *testing.T, story func(*world)) {
	t.Helper()
	tellShaped(t, calm, story)
}

func calm(w *world) {
	s := &w.shape
	s.machines, s.policy.MinSplitBytes, s.store.PieceBytes = cluster.Voters, 1<<30, 100
	s.slowDisk, s.slowFlush = min(s.slowDisk, 10*time.Millisecond), min(s.slowFlush, 100*time.Millisecond)
	s.tuning.CheckpointBytes, s.tuning.CheckpointAge = 2000, time.Second
	s.tuning.LeastOffer = 1 << 30 // or a seat that a story has taken away would be given back
}

func tellShaped(t *testing.T, reshape, story func(*world)) {
	t.Helper()
	t.Parallel()
	playSeeds(t, func(w *world) {
		w.stage(reshape)
		story(w)
	})
}

// stage founds a cluster, and gives it some points.
func (w *world) stage(reshape func(*world)) {
	w.shape.zones, w.shape.tuning.MaxLogBytes = 0, 1<<20
	w.shape.policy.RepairAfter, w.shape.tuning.RetryWriters = time.Hour, 100
	w.shape.think = pick(w, 50*time.Millisecond, 200*time.Millisecond)
	reshape(w)
	w.found()
	w.underLoad(func() { w.runFor(2 * time.Second) })
	w.requireHealth()
}

func playSeeds(t *testing.T, whole func(*world)) {
	t.Helper()
	for seed := uint64(1); seed <= *storySeeds; seed++ {
		playSeed(t, seed, whole)
	}
}

func playSeed(t *testing.T, seed uint64, whole func(*world)) {
	t.Helper()
	t.Run(fmt.Sprint(seed), func(t *testing.T) {
		t.Parallel()
		if *storyHashes {
			hash := hashed(func(trace io.Writer) (Counts, error) { return play(seed, trace, whole) })
			fmt.Printf(hashLine, t.Name(), hash)
		} else if _, err := play(seed, nil, whole); err != nil {
			var trace strings.Builder
			_, _ = play(seed, &trace, whole)
			lines := strings.Split(trace.String(), "\n")
			t.Fatalf("%v\n%s", err, strings.Join(lines[max(0, len(lines)-*traceLines):], "\n"))
		}
	})
}

// until is a step of a story that must come to pass.
func (w *world) until(what string, done func() bool) {
	if !done() && !w.runUntil(30*time.Second, done) {
		w.failf("the story is stuck before %s", what)
	}
}

// settled waits until a range is at rest, with a keeper leading.
func (w *world) settled(id cluster.RangeID) (t *target) {
	w.until("the range settles", func() bool {
		t = w.aimAt(id)
		return t != nil && t.usual() && t.order(func(r *replica.LedRange) bool { return r.Settled && !r.Stats.UnderReplicated })
	})
	return t
}

// insist repeats an order to whoever leads a range until it is begun.
func (w *world) insist(id cluster.RangeID, what string, order func(*target) bool) {
	w.until(what, func() bool {
		t := w.aimAt(id)
		return t != nil && order(t)
	})
}

// replace moves a seat, and waits for the move to end.
func (w *world) replace(id cluster.RangeID, from, to *machine, keeper bool) {
	w.insist(id, "a move ends", func(t *target) bool {
		if _, stays := t.SeatOn(from.self.Name); stays {
			t.move(from, to, keeper)
			return false
		}
		return true
	})
}

// spare adds a machine that has joined the cluster.
func (w *world) spare() *machine {
	m := w.addMachine()
	m.start()
	w.until("a machine joins", m.node.Ready)
	return m
}

// rightOf waits for a range to have split, and returns the right half.
func (w *world) rightOf(before *target) (right cluster.RangeID) {
	w.until("the split", func() bool {
		for _, route := range w.newestRoutes() {
			if route.ID != before.ID && before.Span.Contains(route.Span.Start) {
				right = route.ID
			}
		}
		return right != 0
	})
	return right
}

// spread returns one new reading for each of the first client's meters, which lie on all feeders.
func (w *world) spread() (points []point) {
	c := w.clients[0]
	c.latest++
	for i := range metersEach {
		meter, feeder := c.meter(i)
		points = append(points, point{keys.Series{Feeder: fmt.Sprint(feeder), Meter: meter, Channel: "kw"}, c.latest * int64(10*time.Minute)})
	}
	return points
}

func (w *world) write(c *client, points []point) error {
	return w.await(func(then func(error)) { c.write(points, then) })
}

func (w *world) read() error {
	return w.await(func(then func(error)) { w.newClient().query(everything, then) })
}

// openScan asks one machine for a range's points, as a client with an old route would.
func (m *machine) openScan(t *target) (frames *node.Frames, fault protocol.Fault) {
	return m.open(t, protocol.ScanRequest{Range: t.ID, Selection: keys.All(t.Span)})
}

func (m *machine) open(t *target, request protocol.ScanRequest) (frames *node.Frames, fault protocol.Fault) {
	m.now(func() {
		m.node.Seats.Read(m.clock(), t.ID, t.Span.Start, func(grant replica.ReadGrant) {
			frames, fault = m.node.NewFrames(), grant.Fault
			frames.Open(&request, &grant)
		})
	})
	m.w.until("a read check ends", func() bool { return frames != nil })
	return frames, fault
}

// drain reads a scan to its end, and returns its points, however they were cut into blocks.
func (w *world) drain(frames *node.Frames, span keys.Span) (points []string) {
	defer frames.Close()
	for next, last := span.Start, false; !last; {
		var parts [][]byte
		var frame protocol.ScanFrame
		parts, last = frames.Next(false)
		body, err := frame.UnmarshalMsg(bytes.Join(parts, nil))
		if err != nil || frame.Fault.Code != protocol.OK || frame.Covered.Start != next || last && frame.Covered.End != span.End {
			w.failf("a scan broke off at %s: %v %+v", next, err, frame)
		}
		next = frame.Covered.End
		records := chunk.NewReader(body)
		for records.Next() {
			w.complain(records.Block().Verify())
			times, values, err := records.Block().Decode(nil, nil)
			w.complain(err)
			for i := range times {
				points = append(points, fmt.Sprintf("%q %d %v", records.Series(), times[i], values[i]))
			}
		}
		w.complain(records.Err())
	}
	return points
}

// seatsOfLastRange returns the machines of the rightmost range, keepers first.
func (w *world) seatsOfLastRange() (keepers, witnesses []*machine) {
	var last cluster.Route
	w.runUntil(time.Minute, func() bool {
		routes := w.newestRoutes()
		last = routes[len(routes)-1]
		return !last.Moving() && len(last.Former) == 0
	})
	for _, seat := range last.Seats {
		if m := w.byAddr[seat.Node.Addr]; seat.Keeper {
			keepers = append(keepers, m)
		} else {
			witnesses = append(witnesses, m)
		}
	}
	return keepers, witnesses
}

func (w *world) requireRefusal(words string) {
	err := w.await(func(then func(error)) { w.newClient().query(everything, then) })
	if !says(err, words) {
		w.failf("the query should fail and say %q, but gave: %v", words, err)
	}
}

// rebuildDirectory does what `node forget --accept-loss` does once the ranges are back.
func (w *world) rebuildDirectory() {
	var entries batch.Builder
	for _, e := range w.ledger.ordered {
		entries.Add(keys.AppendDirectoryEntry(nil, e.Key()), 0, 0)
	}
	w.enterInDirectory(&entries)
}

func (w *world) enterInDirectory(entries *batch.Builder) {
	c := w.newClient()
	run := func(op route.Operation) {
		w.complain(w.await(func(then func(error)) { c.run(op, writeTimeout, func() {}, func() { then(op.Err()) }) }))
	}
	if slices.ContainsFunc(w.losses(), func(loss protocol.Loss) bool { return loss.Span.Overlaps(keys.Space(keys.SpaceDirectory)) }) {
		run(c.router.Doubt(c, writeTimeout))
	}
	run(c.router.Write(c, entries, writeTimeout))
}

func (w *world) blackout() {
	for _, m := range w.running() {
		m.stop(true)
	}
}
