package store

import (
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"testing"

	"meterline/internal/cluster"
	"meterline/internal/points/keys"
	"meterline/internal/storage/vfs"
)

// Each round writes one new time to every series, and corrects a much older one.
// On a real disk, a file unmapped too early faults.
func TestScansSeeEveryEarlierWriteWhileEverythingRuns(t *testing.T) {
	const meters, rounds, correctAfter, step = 200, 400, 50, 5 * minute
	disk, err := vfs.OpenDir(t.TempDir())
	must(t, err)
	defer disk.Close()
	e, err := Open(disk, storeDir, Options{OpenFiles: 3, PieceBytes: 2000, StepPoints: 5000})
	must(t, err)
	defer e.Close()
	e.Create(1, keys.Everything)

	var applied, scans atomic.Int64
	var stopped atomic.Bool
	var workers sync.WaitGroup
	repeat := func(work func() error) {
		workers.Go(func() {
			for !stopped.Load() {
				if err := work(); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	checkMeters := func(first, n int) error {
		done := applied.Load()
		sel := keys.All(keys.Span{Start: keys.First(seriesKey(1, first, "")), End: keys.First(seriesKey(1, first+n, ""))})
		got := model{}
		for !sel.Span.Empty() {
			for _, s := range e.Stores() {
				sc, err := s.Scan(sel)
				if errors.Is(err, ErrNotCovered) {
					continue
				} else if err != nil {
					return err
				}
				points, err := read(sc, sel)
				if err != nil {
					return err
				}
				got.apply(points)
				sel.Span.Start = sc.Span().End
			}
		}
		for meter := first; meter < first+n; meter++ {
			key := keys.Key{Series: seriesKey(1, meter, "kw")}
			for round := range done {
				key.Time = epoch + round*step
				value := math.Float64frombits(got[key])
				if value != -1 && (value != float64(round+1) || round+correctAfter < done) {
					return fmt.Errorf("after %d rounds, %s is %v", done, key, value)
				}
			}
		}
		scans.Add(1)
		return nil
	}
	for _, background := range []func() (bool, error){e.Flush, e.Compact, e.Scrub} {
		repeat(func() error {
			if busy, err := background(); busy || err != nil {
				return err
			}
			return checkMeters(int(scans.Load()%meters), 1)
		})
	}
	repeat(func() error { return checkMeters(0, meters) })
	repeat(func() error {
		for _, s := range e.Stores() {
			s.Status()
			s.SplitKey(false)
			s.Unregistered(encode([]point{at(seriesKey(1, 7, "kw"), 0, 0), at(oneSeries, 0, 0)}))
		}
		e.HeadBytes()
		return checkMeters(0, 1)
	})

	for round := int64(0); round < rounds && !t.Failed(); round++ {
		index := uint64(round + 1)
		for _, s := range e.Stores() {
			var points []point
			for meter := range meters {
				if series := seriesKey(1, meter, "kw"); s.Status().Span.Contains(keys.First(series)) {
					points = append(points, at(series, epoch+round*step, float64(round+1)), at(series, epoch+(round-correctAfter)*step, -1))
				}
			}
			switch s.Apply(index, encode(points)); {
			case round%100 == 99 && s.id == 1:
				s.Split(index, keys.First(seriesKey(1, meters-int(round)/3, "")), cluster.RangeID(index))
			case round%7 == 0:
				s.Checkpoint(index)
			}
		}
		applied.Store(round + 1)
		must(t, checkMeters(int(round%meters), 1))
	}
	stopped.Store(true)
	workers.Wait()
	settle(t, e)
	must(t, checkMeters(0, meters))
}
