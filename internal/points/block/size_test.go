package block

import (
	"testing"

	"meterline/internal/points/block/samples"
)

// maxBytes is the most that a point may take, in full blocks, header and checksum included.
var maxBytes = map[string]float64{
	"mixed": 0.92, "grid": 0.75, "jitter": 0.85, "arrival": 1.93, "float32": 0.75, "noisy": 0.75, "voltage": 0.40, "energy": 0.26,
	"ukdale": 0.85, "refit": 0.95, "ausgrid-use": 1.3, "ausgrid-solar": 0.8,
}

func checkSize(t *testing.T, name string, s samples.Set) {
	var size int
	for _, run := range s {
		size += len(checkRoundTrip(t, run.Times, run.Values))
	}
	perPoint := float64(size) / float64(s.Points())
	t.Logf("%s: %.3f bytes a point", name, perPoint)
	if perPoint > maxBytes[name] {
		t.Errorf("%s: over %v", name, maxBytes[name])
	}
}

func TestSizeOfMadeUpFleets(t *testing.T) {
	for _, fleet := range samples.Fleets {
		checkSize(t, fleet.Name, fleet.Runs(190, MaxPoints))
	}
}

func TestSizeOfPublicFiles(t *testing.T) {
	if samples.Folder() == "" {
		t.Skip("METERLINE_TEST_DATA is not set")
	}
	for _, file := range samples.Files {
		s, err := file.Runs(MaxPoints)
		if err != nil {
			t.Fatal(err)
		}
		checkSize(t, file.Name, s)
	}
}

func TestOutliersCostOnlyThemselves(t *testing.T) {
	run := samples.Fleets[1].Runs(1, MaxPoints)[0]
	clean := len(Append(nil, run.Times, run.Values))
	for i, value := range awkward {
		run.Values[i*200] = value
	}
	if grown := len(checkRoundTrip(t, run.Times, run.Values)) - clean; grown > 16*len(awkward) {
		t.Fatalf("%d outliers cost %d bytes", len(awkward), grown)
	}
}
