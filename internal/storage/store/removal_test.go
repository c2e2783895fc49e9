package store

import (
	"testing"

	"meterline/internal/points/keys"
)

// The spans' bounds take in the whole file, of which every other point stays.
func TestAnEntryOfManySpansIsOneDeletion(t *testing.T) {
	r := newRig(t, Options{})
	var points []point
	var drop []Deletion
	for meter := range 40 {
		for slot := range int64(51) {
			key := keys.Key{Series: seriesKey(1, meter, "kw"), Time: epoch + slot*second}
			if points = append(points, at(key.Series, key.Time, 1)); slot%2 == 0 {
				drop = append(drop, Deletion{Selection: keys.All(keys.Span{Start: key, End: key.Next()})})
			}
		}
	}
	drop = append(drop, wholeMeter("39"), wholeMeter("0"))
	r.write(points...)
	r.store.Delete(r.next(), drop...)
	r.model.delete(drop)
	if waiting := len(r.store.view.Load().deletions); waiting != 1 {
		t.Errorf("%d deletions wait", waiting)
	}
	expectAll(t, r.store, r.model)
	settle(t, r.engine)
	expectAll(t, r.store, r.model)
	if status := r.store.Status(); status.Purging != 0 {
		t.Errorf("its bytes are left: %+v", status)
	}
}
