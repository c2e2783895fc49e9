package replica

import (
	"slices"
	"testing"

	"meterline/internal/cluster"
	"meterline/internal/cluster/changes"
	"meterline/internal/node/replica/rangestate"
)

func TestAFloorThatStandsStillKeepsFewSnapshots(t *testing.T) {
	s := seat{state: &rangestate.State{Changes: changes.New(0)}}
	for index := range uint64(1000) {
		s.noteCheckpoint(cluster.Position{Index: index + 1})
	}
	var kept []uint64
	for _, b := range s.bases {
		kept = append(kept, b.at.Index)
	}
	if !slices.Equal(kept, []uint64{1, 2, 3, 1000}) || len(s.checkpoints) != 1000 {
		t.Errorf("of %d checkpoints, %v have snapshots", len(s.checkpoints), kept)
	}
}
