package changes_test

import (
	"fmt"
	"testing"

	"meterline/internal/cluster/changes"
	"meterline/internal/lab/knownbug"
	"meterline/internal/points/keys"
)

// A query takes what this returns for deleted, and so perhaps for refiled.
func TestKnownBugManyDeletesCountAsOneOfTheirWholeFeeder(t *testing.T) {
	record := changes.New(1)
	for meter := range uint64(1500) {
		record.Remove(2+meter, keys.All(keys.Meter("1", fmt.Sprint(meter))))
	}
	var symptom error
	if deleted := record.DeletedSince(1, keys.All(keys.Meter("1", "kept"))); len(deleted) > 0 {
		symptom = fmt.Errorf("%s counts as deleted", deleted[0].Span)
	}
	knownbug.Shows(t, symptom)
}
