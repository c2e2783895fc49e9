package store

import (
	"fmt"
	"testing"

	"meterline/internal/lab/knownbug"
)

func TestAFewScatteredPointsTakeFewFiles(t *testing.T) {
	const points = 1000
	r := newRig(t, Options{})
	for meter := range points {
		r.write(at(seriesKey(1, meter, "kw"), epoch-int64(meter)*7*oneDay, 1))
	}
	r.flush()
	expectAll(t, r.store, r.model)
	var symptom error
	if files := len(r.segments()); files > 10 {
		symptom = fmt.Errorf("%d points are in %d files", points, files)
	}
	knownbug.Shows(t, symptom)
}
