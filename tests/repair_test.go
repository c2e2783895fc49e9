package tests

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

// replacing ends the reason that a leader logs when it replaces a seat or a keeper that it has given up.
const replacing = ` is lost"`

func TestShortAbsenceCopiesOnlyWhatWasMissed(t *testing.T) {
	t.Parallel()
	for name, absence := range map[string]struct {
		leave, rejoin func(*node)
		lasts         time.Duration
	}{
		"reboot":          {func(n *node) { kill(n) }, (*node).start, 5 * time.Second},
		"30-second pause": {(*node).pause, (*node).resume, 30 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			// There are spare nodes, which an impatient cluster would copy to.
			c := startCluster(t, setup{nodes: 7})
			f := c.fill(16)
			var absent *node
			var rest logMarks
			var held, before float64
			eventually(t, "a time in which no copy begins", func() error {
				rest = c.markLogs()
				spans := c.stillFor(settleTime)
				absent = c.busiest(spans)
				// A cluster is also still before it splits, when the spares have yet to be given their share.
				if len(spans) < len(c.nodes) || len(c.strangersTo(absent, spans)) > 0 {
					return fmt.Errorf("the ranges have yet to spread: %v", layoutOf(spans))
				}
				held, before = absent.stored(), c.total((*node).copied)
				if name == "reboot" {
					before -= absent.copied() // its counter starts again
				}
				return expect(!slices.ContainsFunc(c.nodes, func(n *node) bool { return copyBegun.MatchString(rest.since(n)) }), "one has")
			})
			slotsBefore := f.meters[0].acked.Load()
			f.live(1)
			absence.leave(absent)
			c.awaitSilent(absent)
			unrelated := rest.copiesBegunUnawareOf(c, absent)
			throughout(t, absence.lasts, func() error { f.progress(); return nil })
			f.stop()
			absence.rejoin(absent)
			c.settle()

			missed := float64(f.meters[0].acked.Load()-slotsBefore) / slotsPerMegabyte * megabyte
			copied := c.total((*node).copied) - before - rest.bytesOf(unrelated)
			t.Logf("it held %.0f bytes and missed at most %.0f; the cluster copied %.0f", held, missed, copied)
			check(t, expect(held > 4*missed, "too little history to tell"))
			check(t, expect(copied <= 2*missed, "history was copied"))
			check(t, expect(c.logged(replacing) == 0, "a leader did not wait for it"))
			f.verifyCopy(absent)
		})
	}
}

// strangersTo returns the nodes that share none of some ranges with a node, and so may not notice its absence.
func (c *cluster) strangersTo(n *node, spans []span) []*node {
	strangers := c.nodes
	for _, s := range spans {
		if slices.Contains(s.seats, n) {
			strangers = without(strangers, s.seats...)
		}
	}
	return strangers
}

// logMarks holds how long each node's log was at some time.
type logMarks map[*node]int

func (c *cluster) markLogs() logMarks {
	marks := logMarks{}
	for _, n := range c.nodes {
		marks[n] = len(n.logged())
	}
	return marks
}

func (marks logMarks) since(n *node) string { return n.logged()[marks[n]:] }

var (
	copyBegun = regexp.MustCompile(`(?:making a keeper|moving a seat)" range=(\w+) why=balance (?:on=(\w+)|from=\w+ to=(\w+) keeper=true)`)
	copyEnded = regexp.MustCompile(`copied history" range=(\w+) bytes=(\d+)`)
)

type copying struct {
	id string
	to *node
}

// copiesBegunUnawareOf returns the copies for balance that leaders began before they
// noticed an absence, and that it therefore cannot have caused. They come at random times.
func (marks logMarks) copiesBegunUnawareOf(c *cluster, absent *node) (copies []copying) {
	for _, n := range c.nodes {
		var unaware string
		eventually(c.t, "each node to log the absence", func() error {
			var noticed bool
			unaware, _, noticed = strings.Cut(marks.since(n), `a partner is silent" name=`+absent.name)
			return expect(noticed || n == absent, "%s has not", n)
		})
		for _, begun := range copyBegun.FindAllStringSubmatch(unaware, -1) {
			copies = append(copies, copying{begun[1], c.named(begun[2] + begun[3])})
		}
	}
	return copies
}

// bytesOf returns what some copies have added to the counters of the running processes.
func (marks logMarks) bytesOf(copies []copying) (total float64) {
	for n := range marks {
		log := marks.since(n)
		log = log[strings.LastIndex(log, "listening")+1:]
		for _, ended := range copyEnded.FindAllStringSubmatch(log, -1) {
			if bytes, _ := strconv.ParseFloat(ended[2], 64); slices.Contains(copies, copying{ended[1], n}) {
				total += bytes
			}
		}
	}
	return total
}

func TestLostNodeIsReplacedByManyPeers(t *testing.T) {
	const repairAfter = 6 * time.Second
	c := startCluster(t, setup{nodes: 9, splitBytes: smallRanges, flags: []string{"--repair-after", repairAfter.String()}})
	f := c.fill(4)
	c.stillFor(settleTime)
	lost := c.busiest(c.hold())
	before := map[*node]float64{}
	for _, n := range without(c.nodes, lost) {
		before[n] = n.copied()
	}
	kept, began := len(keptBy(c.ranges(), lost)), time.Now()
	destroy(lost)
	eventually(t, "the first seat to be replaced", func() error {
		return expect(len(keptBy(c.ranges(), lost)) < kept, "none is")
	})
	// Silence counts from the last ping, a little before the kill.
	check(t, expect(time.Since(began) > repairAfter-time.Second, "replaced after only %v", time.Since(began)))
	check(t, expect(c.logged(replacing) > 0, "no leader says why"))
	c.release()
	f.live(1)
	c.awaitHealthy()
	helpers := slices.DeleteFunc(c.running(), func(n *node) bool { return n.copied() == before[n] })
	check(t, expect(len(helpers) >= 3, "only %v took its %d ranges", helpers, kept))
	destroy(helpers[:2]...)
	f.finish()
}

//stage:deadlines
func TestLastCopyIsRepairedFirstWithoutWaiting(t *testing.T) {
	c := startCluster(t, setup{nodes: 8, splitBytes: smallRanges}) // it would wait ten minutes
	f := c.fill(4)
	before := c.hold()
	lost := before[0].keepers[:2]
	destroy(lost...)
	began := time.Now()
	c.awaitSilent(lost...)
	var after []span
	eventually(t, "a second copy of every range", func() error {
		after = c.ranges()
		alone := slices.ContainsFunc(after, func(s span) bool { return len(without(s.keepers, lost...)) < 2 })
		return expect(!alone, "%v", layoutOf(after))
	})
	check(t, expect(time.Since(began) < 30*time.Second, "it took %v", time.Since(began)))
	for i, s := range before {
		gained := without(after[i].keepers, s.keepers...)
		if len(without(s.keepers, lost...)) == 2 && len(without(after[i].keepers, lost...)) > 2 && len(gained) > 0 {
			t.Errorf("range %s had two copies, and did not wait: %v, then %v", s.id, s.keepers, after[i].keepers)
		}
	}
	c.release()
	check(t, c.command("node", "forget", lost[0].name).is(0))
	check(t, c.command("node", "forget", lost[1].name).is(0))
	c.awaitHealthy()
	destroy(before[0].keepers[2])
	f.verify()
}

// bytesIn is the size of the fleet's points in some ranges. A node's files may be
// larger, since they keep parts of the ranges that its own were split from.
func (f *fleet) bytesIn(spans []span) float64 {
	meters := 0
	for _, s := range spans {
		meters += meterAt(s.to, fleetSize) - meterAt(s.from, 0)
	}
	return float64(meters*f.c.filled) / fleetSize
}

func TestRepairIsThrottledAndResumes(t *testing.T) {
	const rate = megabyte / 2
	c := startCluster(t, setup{splitBytes: smallRanges})
	f := c.fill(10)
	c.stillFor(settleTime)
	spans := c.hold()
	emptied := c.busiest(spans)
	held := f.bytesIn(keptBy(spans, emptied))
	destroy(emptied)
	emptied.flags = append(emptied.flags, "--repair-rate", "512KiB")
	began := time.Now()
	emptied.start()
	var first float64
	emptied.awaitMetric("meterline_repair_bytes_total", func(copied float64) bool { first = copied; return copied > 0.7*held })
	// Beside a second's allowance, each of four streams has one piece in hand.
	if took := time.Since(began); first > rate*(took.Seconds()+1)+megabyte {
		t.Fatalf("%.0f bytes were copied in %v", first, took)
	}

	kill(emptied)
	c.awaitSilent(emptied)
	emptied.start()
	c.awaitHealthy()
	second := emptied.copied()
	t.Logf("of %.0f bytes, %.0f were copied before the crash and %.0f after", held, first, second)
	check(t, expect(second > 0 && second < 0.7*held, "the copy did not resume"))
	f.verifyCopy(emptied)
}

func TestRepairOutlivesItsSource(t *testing.T) {
	outliveSource(startCluster(t, setup{splitBytes: smallRanges}))
}

// With rare heartbeats the paused source passes for alive, so that many more copies are asked of it.
func TestRepairOutlivesASourceThatSeemsAlive(t *testing.T) {
	outliveSource(startCluster(t, setup{splitBytes: smallRanges, flags: []string{"--heartbeat", "2s"}}))
}

func outliveSource(c *cluster) {
	f := c.fill(4)
	spans := c.hold()
	emptied := c.busiest(spans)
	held := f.bytesIn(keptBy(spans, emptied))
	destroy(emptied)
	emptied.flags = append(emptied.flags, "--repair-rate", "256KiB")
	emptied.start()
	emptied.awaitMetric("meterline_repair_bytes_total", positive)
	source := without(keptBy(spans, emptied)[0].keepers, emptied)[0]
	source.pause()
	emptied.awaitMetric("meterline_repair_bytes_total", func(copied float64) bool { return copied > 0.9*held })
	emptied.awaitMetric("meterline_copying_seats", zero)
	source.resume()
	f.verifyCopy(emptied)
}

func TestLosingAWholeZoneLosesNothing(t *testing.T) {
	c := startCluster(t, setup{nodes: 9, zones: 3, splitBytes: smallRanges})
	f := c.fill(4)
	c.settle()
	f.live(1)
	zone := func(z int) []*node { return []*node{c.nodes[z], c.nodes[z+3], c.nodes[z+6]} }
	for z := range 2 {
		kill(zone(z)...)
		f.progress()
		f.verify()
		c.awaitSilent(zone(z)...)
		start(zone(z)...)
		c.awaitHealthy()
	}
	destroy(zone(2)...)
	f.finish()
}
