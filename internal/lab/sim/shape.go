package sim

import (
	"time"

	"meterline/internal/node/balance"
	"meterline/internal/node/pins"
	"meterline/internal/node/replica"
	"meterline/internal/storage/store"
	"meterline/internal/storage/wal"
)

// shape is all that varies between runs but stays fixed within one. Sizes are
// tiny, so that seconds of light load bring many flushes, trims, splits and moves.
type shape struct {
	machines, zones, clients int
	tuning                   replica.Tuning
	policy                   balance.Policy
	log                      wal.Options
	store                    store.Options
	pins                     pins.Limits
	prices                   prices
	clockRates               []float64
	// slowDisk bounds the usual delay of a sync, and slowFlush that of a flush or a copied frame.
	slowDisk, slowFlush time.Duration
	// leastSync is added to every sync of the log.
	leastSync time.Duration
	think     time.Duration
	// interval parts the times of a client's readings.
	interval            time.Duration
	faultGap, faultsFor time.Duration
	// faults has each kind of fault as often as its weight in this run.
	faults []func(*world)
}

func drawShape(w *world) shape {
	s := shape{
		machines: pick(w, 5, 6, 7, 8, 9), zones: pick(w, 0, 0, 3), clients: pick(w, 2, 3, 5),
		tuning: replica.Tuning{
			RecentSeries:     40,
			LeastOffer:       1,
			CheckpointBytes:  pick[int64](w, 200, 2000, 1<<20),
			CheckpointAge:    pick(w, time.Second, time.Hour),
			MaxLogBytes:      pick[int64](w, 16<<10, 1<<20),
			MaxHeadBytes:     pick[int64](w, 512<<10, 1<<30),
			MaxUnsyncedBytes: pick[int64](w, 16<<10, 1<<20),
			Clocks:           unlimitedClocks,
			MessageBytes:     pick(w, 100, 4096),
			RetryWriters:     pick(w, 2, 100),
		},
		policy: balance.Policy{
			RepairAfter: pick(w, time.Second, 3*time.Second, time.Hour), WitnessAfter: balance.DefaultPolicy().WitnessAfter,
			SplitBytes: 1 << 30, MinSplitBytes: pick[int64](w, 8000, 16000, 1<<30),
		},
		log:    wal.Options{SegmentBytes: 4096, CacheBytes: 4096, RelogBytes: 16384, PadBytes: -1, BlockBytes: 32},
		store:  store.Options{BlockPoints: pick(w, 4, 64), DeferredPoints: 200, PageBytes: 128, PieceBytes: pick(w, 100, 4096), FillBytes: pick[int64](w, 200, 1<<20)},
		prices: usualPrices, clockRates: []float64{1, 1, slowestRate, 1.3},
		slowDisk:  pick(w, time.Millisecond, 10*time.Millisecond, 60*time.Millisecond),
		slowFlush: pick(w, 5*time.Millisecond, 100*time.Millisecond, 500*time.Millisecond),
		think:     pick(w, 300*time.Millisecond, 2*time.Second),
		interval:  10 * time.Minute,
		faultGap:  pick(w, 300*time.Millisecond, time.Second, 3*time.Second),
		faultsFor: pick(w, 5*time.Second, 15*time.Second),
	}
	// Clients here are too few to make a window busy, so half of the runs keep an excerpt of every one.
	if s.store.BlockPoints == 64 {
		s.store.ShareAfter = 1
	}
	// A store keeps a sixteenth of this, so in half of the runs followers often fall too far behind.
	if s.store.PieceBytes == 100 {
		s.store.ChangeBytes = 8 << 10
	}
	// Runs with very many ranges or operations cost ten times the rest, so they are few and short.
	switch w.rand.IntN(20) {
	case 0:
		s.policy.MinSplitBytes, s.faultsFor = 2000, 5*time.Second
	case 1:
		s.think, s.faultsFor = 50*time.Millisecond, 5*time.Second
	}
	for _, fault := range allFaults {
		for range pick(w, 0, 1, 1, 4) {
			s.faults = append(s.faults, fault)
		}
	}
	// Clean stops come in two runs of three. They take no draw, which would change the shape of every story.
	if s.faultGap < 3*time.Second {
		s.faults = append(s.faults, restartCleanly, restartCleanly)
	}
	return s
}

// ReserveSeeds is the bit of the seeds whose logs have reserves, as a real node's has, and whose disks fill more often.
const ReserveSeeds = 1 << 30

// stockReserves is for before the founding.
func (w *world) stockReserves() {
	s := &w.shape
	s.log.Reserves = 4
	for range 1 + len(s.faults)/8 {
		s.faults = append(s.faults, fillDisk)
	}
}
