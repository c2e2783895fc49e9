package client

import (
	"errors"
	"testing"

	"meterline/internal/lineage"
)

// The others have heard of a first founding, whose log was lost with the founder's disk.
func TestAFounderWaitsUntilItHasHeardOfAnEarlierFounding(t *testing.T) {
	old := lineage.Line{Branches: []lineage.Branch{{ID: 1, From: 1}}, At: 9}
	founded := lineage.Line{Branches: append(lineage.Extend(old.Branches, lineage.Branch{ID: 3, From: 1, Rewound: true}), lineage.Branch{ID: 5, From: 1}), At: 1}
	nodes := roster{"founder": {Lineage: old.Mark()}, "spare": {Lineage: old.Mark()}, "seat": {Lineage: founded.Mark()}}
	if err := nodes.awaitNews("founder"); !errors.Is(err, ErrUnavailable) {
		t.Errorf("a founder that is behind gets %v", err)
	}
	nodes["founder"].Lineage = founded.Mark()
	if err := nodes.awaitNews("founder"); err != nil {
		t.Errorf("a founder that has heard gets %v", err)
	}
}
