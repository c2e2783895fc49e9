package changes

import (
	"errors"
	"testing"

	"meterline/internal/cluster/lineage"
	"meterline/internal/lab/knownbug"
)

func markAt(t *testing.T, index uint64, branches ...lineage.Branch) Mark {
	mark, err := (&Report{Index: index, Branches: branches}).After("", Mark{})
	if err != nil {
		t.Fatal(err)
	}
	return mark
}

// The pull was given entry 10, and then read the points of entries up to 15. The disks go back to 12.
func TestKnownBugACursorOutlivesARollbackIntoItsPull(t *testing.T) {
	var symptom error
	rolledBack := Report{Index: 20, Branches: []lineage.Branch{{ID: 1, From: 13}}}
	if _, err := rolledBack.After("", markAt(t, 10)); err == nil {
		symptom = errors.New("the cursor passes")
	}
	knownbug.Shows(t, symptom)
}

// The range has forgotten the cursor's branch, and has only the 32 that came after it.
func TestKnownBugRestartsAgeACursor(t *testing.T) {
	restarted := Report{Index: 100}
	for i := range uint64(32) {
		restarted.Branches = append(restarted.Branches, lineage.Branch{ID: 2 + i, From: 20 + i})
	}
	_, err := restarted.After("", markAt(t, 10, lineage.Branch{ID: 1, From: 5}))
	knownbug.Shows(t, err)
}
