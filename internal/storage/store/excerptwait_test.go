package store

import "testing"

func TestAnExcerptsMakerWaitsAsideForTheDisk(t *testing.T) {
	r := newRig(t, Options{ShareAfter: 1})
	r.write(feederReadings(1, 100, epoch-60*second, epoch, 10*second)...)
	r.flush()
	sc, disk, waits := r.coldScan(lastMinutes(epoch, 5))
	defer sc.Close()
	points, err := pointsOfScan(sc)
	must(t, err)
	if points != 600 || *waits == 0 || disk.readsInFront > 0 {
		t.Errorf("%d points took %d waits, and %d reads outside them", points, *waits, disk.readsInFront)
	}
}
