package hotspots

import (
	"bytes"
	"path/filepath"
	"testing"
	"time"

	"meterline/internal/app/localcluster"
	"meterline/internal/lab/testport"
)

// Each case waits, on real processes, for a state that the balancer must reach.
// How soon, and how evenly CPU is spread, is for `meterlab balance` to measure.
func TestBalancerOnProcesses(t *testing.T) {
	binary, err := localcluster.BuildBinary(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	even := func(w *Window) bool {
		return OverMean(w.KeptBytes) <= 1.3 && w.UnderReplicated == 0 && w.Ranges >= 12
	}
	for name, reached := range map[string]func(*Window) bool{
		"join": func(w *Window) bool {
			return len(w.KeptBytes) == 7 && even(w) && w.KeptBytes[0] >= w.KeptBytes[3]/2
		},
		// Four nodes are left, and must come to hold three copies.
		"lose-zone": func(w *Window) bool {
			return len(w.KeptBytes) == 4 && w.Thin == 0 && w.Copying == 0 && w.Crowded == 0 && w.Done > 0
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := Config{
				Cluster: localcluster.Config{Binary: binary, Host: testport.NewHost(), Dir: filepath.Join(t.TempDir(), "cluster"), Nodes: 6, Zones: 3},
				Seed:    1, Meters: 20000, History: 1, Points: 5000, Queries: 20,
				Before: 3 * time.Second, After: 3 * time.Minute, Window: time.Second, Until: reached,
			}
			if name == "join" {
				config.Cluster.Zones = 0
			}
			var table bytes.Buffer
			windows, err := Run(t.Context(), name, config, &table)
			if err != nil || !reached(&windows[len(windows)-1]) {
				t.Fatalf("error: %v\n%s", err, &table)
			}
		})
	}
}
