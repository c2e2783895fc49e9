package sim

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	operating "meterline/internal/caller/admin"
	"meterline/internal/caller/query"
	"meterline/internal/caller/route"
	"meterline/internal/lab/knownbug"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/wire/protocol"
)

// splitByFeeder gives each named feeder a range, and so a part of the first backup.
func (o *operator) splitByFeeder() {
	for _, feeder := range bookFeeders[2:] {
		at := keys.Feeders(feeder, feeder).Start
		for _, r := range o.newestRoutes() {
			if r.Span.Contains(at) {
				o.splitAt(r.ID, at)
			}
		}
	}
}

// storedPieces lists the files of points, of all the backups.
func (o *operator) storedPieces() []string {
	names, err := filepath.Glob(filepath.Join(o.place, "parts", "*", "*.points"))
	o.complain(err)
	return names
}

// rot changes a byte of a file, which no listing shows. A second call does not put it back.
func (o *operator) rot(name string) {
	data, err := os.ReadFile(name)
	o.complain(err)
	data[len(data)/2]++
	o.complain(os.WriteFile(name, data, 0o600))
}

func (o *operator) lastBackupIsSound() (sound bool) {
	o.ask(func(ctx context.Context) error {
		_, err := operating.VerifyBackup(ctx, operating.Storage{Path: o.place}, operating.VerifyOptions{})
		if sound = err == nil; errors.Is(err, operating.ErrDamagedBackup) {
			return nil
		}
		return err
	})
	return sound
}

// A missing file is mended by the next backup, and a rotten one within a round of them. Until then a restore changes nothing.
func TestSampledBackupsMendEveryFileInTurnAmidFaults(t *testing.T) {
	const oneIn, rounds = 3, 2
	t.Parallel()
	for _, seed := range []uint64{*operatorSeed, *operatorSeed + 1} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			o := &operator{stormy: true}
			backUp := func() {
				o.backUpWith(operating.BackupOptions{ReadBackOneIn: oneIn, OnNodes: o.choose(2) == 0})
				o.audit()
			}
			o.run(t, seed, func() {
				o.ask(o.client.MoveExchanges) // as nodes do by themselves
				o.splitByFeeder()
				for meter := range bookMeters {
					o.send(meter, 1+meter, allHours)
					o.audit()
				}
				backUp()
				for range rounds {
					for _, name := range o.storedPieces() {
						o.rot(name)
					}
					for turn := range oneIn {
						oneOf(o, o.refile, o.declareExchange, o.deleteOldCopy, o.split)()
						o.audit()
						if backUp(); turn == 0 && !o.lastBackupIsSound() {
							o.mustRefuseDamage()
						}
					}
					if !o.lastBackupIsSound() {
						o.failf("a rotten file has outlasted %d backups", oneIn)
					}
				}
				for _, name := range o.storedPieces() {
					o.complain(os.Remove(name))
				}
				if backUp(); !o.lastBackupIsSound() {
					o.failf("a backup has kept a missing file")
				}
				backUp() // so that the one which is restored has unread files
				o.backups = o.backups[len(o.backups)-1:]
				o.startAfresh()
				o.audit()
			})
		})
	}
}

func TestKnownBugASampledBackupSharesADamagedFileUntilItsTurn(t *testing.T) {
	t.Parallel()
	var symptom error
	o := new(operator)
	o.run(t, 1, func() {
		o.send(0, 1, allHours)
		o.backUp()
		for _, name := range o.storedPieces() {
			o.rot(name)
		}
		if o.backUpWith(operating.BackupOptions{ReadBackOneIn: 1 << 30}); !o.lastBackupIsSound() {
			symptom = errors.New("a backup has succeeded, and cannot be restored")
		}
	})
	knownbug.Shows(t, symptom)
}

func (o *operator) mustRefuseDamage() {
	var err error
	o.wait(10*time.Minute, func(ctx context.Context) {
		_, err = o.client.Restore(ctx, operating.Storage{Path: o.place}, operating.RestoreOptions{Overwrite: true})
	})
	if !errors.Is(err, operating.ErrDamagedBackup) {
		o.failf("the restore of a damaged backup gave: %v", err)
	}
	o.followers = followers{}
	o.audit()
}

// With unique ids, a backup compares a mover's fresh readings with its other feeder's files, whether or not it is their turn.
// Turns pass only with a finished backup, so one that failed there would fail for ever.
func TestASampledBackupMendsAFileThatItMeetsOutOfTurn(t *testing.T) {
	// The rate leaves time for a write after the copying has begun.
	options := operating.BackupOptions{ReadBackOneIn: 1 << 30, Rate: 500}
	t.Parallel()
	o := new(operator)
	o.run(t, 1, func() {
		o.splitByFeeder()
		o.changeIDsTo(declared.IDsUnique)
		o.send(0, 1, hours{0, 5})
		o.backUp()
		old := o.storedPieces()
		o.send(0, 2, hours{5, bookHours})
		for _, name := range old {
			o.rot(name)
		}
		last := cell{0, 2, bookHours - 1}
		again := onePoint(point{keys.Series{Feeder: bookFeeders[last.feeder], Meter: meterName(last.meter), Channel: registerChannel}, hourTime(last.hour)}, o.readings[last])
		var err error
		o.wait(10*time.Minute, func(ctx context.Context) {
			var sending sync.WaitGroup
			defer sending.Wait()
			sending.Go(func() {
				for began := time.Now(); time.Since(began) < 5*time.Second; {
					if o.remote.Write(ctx, again) != nil {
						return
					}
				}
			})
			_, err = o.client.Backup(ctx, operating.Storage{Path: o.place}, options)
		})
		if err != nil {
			o.failf("the backup has failed: %v", err)
		}
		if !o.lastBackupIsSound() {
			o.failf("the backup has kept the rotten file")
		}
		o.audit()
	})
}

// The restore is interrupted between two writes, and its next run loses two machines.
func TestARestoreInSlicesIsWholeOrRefusesQueries(t *testing.T) {
	const meters, each = 4, 200_000 // the least that is cut into slices
	valueOf := func(meter int, at int64) float64 { return float64(int64(meter)*each + at) }
	t.Parallel()
	o := &operator{reshape: func(w *world) {
		w.shape.store.PieceBytes, w.shape.tuning.CheckpointBytes, w.shape.tuning.MaxLogBytes = 1<<20, 8<<20, 64<<20
	}}
	// missing counts the points that an export lacks.
	missing := func(ctx context.Context) (n int, err error) {
		answer, next := query.Run(ctx, o.remote, &plan.Plan{Select: selectionOf(anyOne, anyOne)}), [meters]int64{}
		for n = meters * each; answer.Next(); n -= len(answer.Rows().Times) {
			rows := answer.Rows()
			meter := cellOf(rows.Series, 0).meter
			for i, at := range rows.Times {
				if at < next[meter] || at >= each || rows.Figures[0][i] != valueOf(meter, at) {
					return n, route.Invalid(fmt.Errorf("meter %d has %v at %d", meter, rows.Figures[0][i], at))
				}
				next[meter] = at + 1
			}
		}
		return n, answer.Err()
	}
	// atWrite calls then at the nth large write from now, and loses that.
	atWrite := func(nth int, then func(*machine)) {
		o.weather.intercept = func(m *machine, x *exchange) bool {
			if x.method != protocol.MethodWrite || len(x.request) < 1000 {
				return false
			}
			if nth--; nth == 0 {
				then(m)
			}
			return nth == 0
		}
	}
	o.run(t, 1, func() {
		for meter := range meters {
			var points batch.Builder
			series := []byte(keys.Series{Feeder: bookFeeders[1], Meter: meterName(meter), Channel: loadChannel}.Key())
			for at := range int64(each) {
				points.Add(series, at, valueOf(meter, at))
			}
			o.ask(func(ctx context.Context) error { return o.remote.Write(ctx, &points) })
		}
		source := operating.Storage{Path: o.place}
		o.ask(func(ctx context.Context) error {
			_, err := o.client.Backup(ctx, source, operating.BackupOptions{})
			return err
		})
		o.leave()
		o.found(newWorld(o.rand.Uint64N(GatheringSeeds), nil))

		first, interrupt := context.WithCancel(context.Background())
		defer interrupt()
		atWrite(4, func(*machine) { interrupt() })
		var err error
		o.wait(10*time.Minute, func(context.Context) { _, err = o.client.Restore(first, source, operating.RestoreOptions{}) })
		if first.Err() == nil || err == nil {
			o.failf("an interrupted restore gave: %v", err)
		}
		var lacks int
		if o.wait(10*time.Minute, func(ctx context.Context) { lacks, err = missing(ctx) }); err == nil || errors.Is(err, route.ErrInvalid) {
			o.failf("the export of half a restore lacks %d points, and gave: %v", lacks, err)
		}

		atWrite(1, func(leader *machine) {
			other := o.machines[(slices.Index(o.machines, leader)+1)%len(o.machines)]
			o.after(0, func() {
				leader.stop(true)
				other.stop(true)
			})
		})
		var report operating.BackupReport
		tasks := map[string]int{}
		options := operating.RestoreOptions{VerifyOptions: operating.VerifyOptions{Progress: func(p operating.BackupProgress) { tasks[p.Step] = p.Parts }}}
		o.ask(func(ctx context.Context) (err error) {
			report, err = o.client.Restore(ctx, source, options)
			return err
		})
		if tasks["load"] <= tasks["check"] || len(o.running()) != len(o.machines)-2 {
			o.failf("the story is stuck before a crash amid slices: %v", tasks)
		}
		o.ask(func(ctx context.Context) (err error) {
			lacks, err = missing(ctx)
			return err
		})
		if lacks != 0 || report.Points != meters*each {
			o.failf("the restore reports %d points, and lacks %d", report.Points, lacks)
		}
	})
}
