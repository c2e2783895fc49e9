package store

import (
	"errors"
	"io"
	"testing"
)

// pointsOfScan reads to the end, and counts whole blocks.
func pointsOfScan(sc *Scan) (points int, err error) {
	for {
		piece, err := sc.Next()
		if errors.Is(err, io.EOF) {
			return points, nil
		} else if err != nil {
			return points, err
		}
		points += piece.Points
	}
}

// The second scan begins while the first has given way, and after a write that the first has passed.
func TestAnExcerptsMakerGivesWayAndThoseWhoWaitForItStandAside(t *testing.T) {
	r := newRig(t, Options{ShareAfter: 1})
	r.write(feederReadings(1, 1000, epoch-60*second, epoch, 10*second)...)
	open := func() *Scan {
		sc, err := r.store.Scan(lastMinutes(epoch, 5))
		must(t, err)
		t.Cleanup(sc.Close)
		return sc
	}
	maker, yields, aside, seen := open(), 0, make(chan struct{}, 1), make(chan int, 1)
	maker.SetYield(func() {
		if yields++; yields != 10 {
			return
		}
		r.write(at(seriesKey(1, 0, "late"), epoch-second, 1))
		other := open()
		other.SetYield(nil, func(wait func()) { aside <- struct{}{}; wait() })
		go func() {
			points, _ := pointsOfScan(other)
			seen <- points
		}()
		<-aside
	}, nil)
	made, err := pointsOfScan(maker)
	must(t, err)
	if yields < 10 {
		t.Fatalf("it gave way %d times", yields)
	}
	if points := <-seen; points != made+1 {
		t.Errorf("the maker had %d points, and the scan after the write %d", made, points)
	}
}
