package store

import (
	"testing"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/points/keys"
	"meterline/internal/storage/vfs"
)

// manyFiles returns an engine whose stores each have a file of two meters for each of so many hours.
func manyFiles(b *testing.B, stores int, hours int64) *Engine {
	e, err := Open(vfs.NewMemory(), storeDir, Options{Tiers: []Tier{{Width: time.Hour}}})
	must(b, err)
	for i := range stores {
		s := e.Create(cluster.RangeID(1+i), keys.Everything)
		s.Apply(1, encode(feederReadings(1, 2, epoch, epoch+hours*hour, hour)))
		s.Checkpoint(2)
	}
	settle(b, e)
	return e
}

func BenchmarkManyFiles(b *testing.B) {
	const stores = 25
	e := manyFiles(b, stores, 1000)
	b.Run("status", func(b *testing.B) {
		for b.Loop() {
			e.Store(1).Status()
		}
	})
	b.Run("start a recent scan", func(b *testing.B) {
		for b.Loop() {
			sc, err := e.Store(1).Scan(keys.Selection{Span: keys.Everything, From: epoch + 999*hour, To: keys.MaxTime})
			must(b, err)
			sc.Close()
		}
	})
	b.Run("verify all", func(b *testing.B) {
		for b.Loop() {
			for f := range e.files.all {
				e.queueForVerify(f)
			}
			drain(b, func() (bool, error) {
				_, more, err := e.Verify()
				return more, err
			})
		}
	})
	for _, s := range e.Stores() {
		s.Split(3, keys.First(seriesKey(1, 1, "")), s.id+stores)
	}
	b.Run("look for dead parts of all", func(b *testing.B) {
		for b.Loop() {
			e.HasRemnants()
		}
	})
}
