package tests

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"meterline/client"
)

func TestEveryPairOfNodesKilledUnderLoad(t *testing.T) {
	c := startCluster(t, setup{splitBytes: smallRanges})
	f := c.fill(2).live(1)
	for i, a := range c.nodes {
		for _, b := range c.nodes[:i] {
			kill(a, b)
			f.progress()
			check(t, f.read(t.Context(), c.connect(c.running()...), wholeFleet()))
			c.awaitSilent(a, b)
			start(a, b)
			c.awaitHealthy()
		}
	}
	f.finish()
}

func TestTwoKeepersOfTwelveNodesDestroyedUnderLoad(t *testing.T) {
	c := startCluster(t, setup{nodes: 12, splitBytes: smallRanges})
	f := c.fill(3).live(1)
	var victims []*node
	eventually(t, "a keeper to lead the last range", func() error {
		spans := c.ranges()
		last := spans[len(spans)-1]
		victims = []*node{last.leader, without(last.keepers, last.leader)[0]}
		return expect(len(spans) >= 12 && slices.Contains(last.keepers, last.leader), "%v", layoutOf(spans))
	})
	destroy(victims...)
	f.finish()
}

func TestAllNodesKilledUnderLoad(t *testing.T) {
	c := startCluster(t, setup{nodes: 8, splitBytes: smallRanges})
	f := c.fill(2).live(2)
	f.outage.Store(true)
	for range 3 {
		kill(c.nodes...)
		start(c.nodes...)
		f.progress()
		f.verify()
	}
	c.awaitHealthy()
	f.finish()
}

// lineForEveryMeter is a write to every range that leaves the fleet's answers as they are.
func lineForEveryMeter() string {
	var lines strings.Builder
	for meter := range fleetSize {
		// The measurement and field make a channel that the fleet does not read.
		fmt.Fprintf(&lines, "other,feeder=%d,meter=%d kw=1 %d\n", meter/metersPerFeeder, meter, epoch)
	}
	return lines.String()
}

// refusesInTime requires the answer on which collectors keep a batch and send it again.
func refusesInTime(n *node, lines string) error {
	began := time.Now()
	answer, header := n.send(http.MethodPost, writePath, lines)
	took := time.Since(began)
	return errors.Join(
		answer.is(http.StatusServiceUnavailable, `"error":`, `"code":`, `"message":`),
		expect(took < 4*time.Second, "the refusal took %v", took),
		expect(header.Get("Retry-After") != "", "no Retry-After"),
		expect(!strings.Contains(answer.text, "partial write") && !strings.Contains(answer.text, "unable to parse"), "collectors would drop the batch: %s", answer.text),
	)
}

// majorityOfSomeRanges returns three nodes whose loss stops as few ranges as can be, but not none, and none of those to be spared.
func majorityOfSomeRanges(t *testing.T, spans []span, spared ...span) (victims []*node) {
	fewest := len(spans)
	for _, s := range spans {
		for trio := range trios(s.seats) {
			stopped, stops := 0, func(other span) bool { return len(without(other.seats, trio...)) < 3 }
			for _, other := range spans {
				if stops(other) {
					stopped++
				}
			}
			if stopped < fewest && !slices.ContainsFunc(spared, stops) {
				victims, fewest = trio, stopped
			}
		}
	}
	if victims == nil {
		t.Fatalf("all ranges have the same seats: %v", layoutOf(spans))
	}
	return victims
}

func trios(nodes []*node) func(func([]*node) bool) {
	return func(yield func([]*node) bool) {
		for i := range nodes {
			for j := range i {
				for k := range j {
					if !yield([]*node{nodes[i], nodes[j], nodes[k]}) {
						return
					}
				}
			}
		}
	}
}

//stage:deadlines
func TestThreeOfFiveSeatsDown(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct{ do, undo func(*node) }{
		"killed": {func(n *node) { kill(n) }, (*node).start},
		"frozen": {(*node).pause, (*node).resume},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, setup{nodes: 8, splitBytes: smallRanges})
			f := c.fill(2)
			victims := majorityOfSomeRanges(t, c.hold())
			for _, n := range victims {
				fault.do(n)
			}
			gateway := c.running()[0]
			check(t, refusesInTime(gateway, lineForEveryMeter()))
			c.awaitProblem("UNAVAILABLE", victims[0].name)

			// An error is a status if it is found before the first byte, and else a broken connection.
			const everything = "/v1/points?feeder=0..7&channel=kw"
			if answer := gateway.get(everything); answer.code != http.StatusServiceUnavailable && answer.code != 0 {
				t.Errorf("a strict query got %d", answer.code)
			}
			answer, header := gateway.send(http.MethodGet, everything+"&partial=true", "")
			check(t, answer.is(http.StatusPartialContent, "PARTIAL ANSWER", "missing", ",kw,2026-01-01T00:00:00Z,"))
			check(t, expect(header.Get("Meterline-Missing") != "", "no missing interval in %v", header))
			query := []string{"query", "--feeder", "0..7", "--channel", "latest", "--format", "csv"}
			check(t, c.command(query...).is(1))
			check(t, c.command(append(query, "--partial")...).is(3, "PARTIAL ANSWER"))

			db, err := client.New(client.Config{Addrs: addrs(c.running())})
			check(t, err)
			defer db.Close()
			s := wholeFleet()
			s.query.Partial = true
			if err := f.read(t.Context(), db, s); !errors.As(err, new(*client.PartialError)) {
				t.Fatalf("want all points outside the missing intervals, got %v", err)
			}

			for _, n := range victims {
				fault.undo(n)
			}
			c.awaitHealthy()
			c.release()
			check(t, gateway.post(lineForEveryMeter()).is(http.StatusNoContent))
			f.verify()
		})
	}
}
