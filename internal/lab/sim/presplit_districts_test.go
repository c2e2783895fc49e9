package sim

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"meterline/internal/cluster/presplit"
	"meterline/internal/node/replica"
	"meterline/internal/points/keys"
)

// largeMachines are the fewest that gather directory entries.
const largeMachines = 67

// Each district's ids are from all over the directory, so every write needs all of it.
func TestALoadByDistrictInALargeClusterSpreadsTheDirectoryFirst(t *testing.T) {
	tellColdStartOf(t, max(largeMachines, *coldMachines), 1, func(w *world, fleet []point) {
		machines := len(w.machines)
		fleet = w.shuffled(fleet)[:machines/4*presplit.LeastPoints]
		for i := range fleet {
			fleet[i].Feeder = strconv.Itoa(1 + i/presplit.LeastPoints)
		}
		began := w.now
		w.until("all is saved", w.collect(fleet))
		ofPoints, leaders := 0, map[string]bool{}
		for _, route := range w.newestRoutes() {
			if leader, _ := route.Seat(route.Leader); route.Span.Overlaps(keys.DirectorySpace) {
				leaders[leader.Node.Name] = true
			} else if route.Span.Overlaps(keys.PointSpace) {
				ofPoints++
			}
		}
		t.Logf("all was saved in %v; %d machines lead the directory, and the points have %d ranges", w.now-began, len(leaders), ofPoints)
		if len(leaders) < machines/3 || ofPoints > 1 || w.now > began+15*time.Second {
			w.failf("the directory was not spread, or not it alone, or too slowly")
		}
		if slices.ContainsFunc(w.machines, func(m *machine) bool { return !presplit.Young(machines, m.node.Status().Status.Ranges, 0) }) {
			w.failf("a scattered load would no longer be sampled")
		}
		// The points are still on the founders, so no hold may keep them from splitting.
		w.fillPoints(2 * w.shape.policy.MinSplitBytes)
		if !w.runUntil(5*time.Second, func() bool { return w.aimAt(pointsRange).Span.End != keys.Everything.End }) {
			w.failf("the range of the points does not split")
		}
	})
}

// fillPoints writes to two feeders until their range has so many bytes, or has split.
func (w *world) fillPoints(bytes int64) {
	for at := int64(2 * time.Hour); ; {
		if r := w.aimAt(pointsRange); r.Span.End != keys.Everything.End || r.order(func(led *replica.LedRange) bool { return led.Stats.Bytes >= bytes }) {
			return
		}
		points := make([]point, 4096)
		for i := range points {
			at += int64(w.upTo(time.Hour)) + 1
			points[i] = point{keys.Series{Feeder: []string{"0", "9999"}[i%2], Meter: "m" + strconv.Itoa(i%2), Channel: "kw"}, at}
		}
		w.complain(w.write(w.clients[0], points))
	}
}
