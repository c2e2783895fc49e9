package sim

import (
	"context"
	"errors"
	"maps"
	"testing"
	"time"

	operating "meterline/internal/caller/admin"
	"meterline/internal/caller/backup"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/write"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/storage/objects"
)

// archivist backs the cluster up to a real folder, as one part. It is the backup's Points, and restores into a map.
type archivist struct {
	*mirror
	operating.BackupSource
	archive  *backup.Archive
	restored map[keys.Key]float64
	// read counts the points that the last backup's scans gave.
	read int
}

func (w *world) newArchivist(t *testing.T) *archivist {
	archive, err := backup.Open(objects.Place{Path: t.TempDir()})
	w.complain(err)
	m := w.newMirror()
	return &archivist{mirror: m, BackupSource: operating.BackupSource{Host: m}, archive: archive}
}

func (a *archivist) Scan(ctx context.Context, selection keys.Selection, visit func(backup.Run) error) ([]keys.Span, error) {
	return a.BackupSource.Scan(ctx, selection, func(run backup.Run) error {
		a.read += len(run.Times)
		return visit(run)
	})
}

func (a *archivist) Write(_ context.Context, _ *backup.Task, fill func(*batch.Builder)) error {
	var points batch.Builder
	fill(&points)
	for i := range points.Len() {
		series, at, value := points.Point(i)
		a.restored[keys.Key{Series: string(series), Time: at}] = value
	}
	return nil
}

func (a *archivist) backUpAndRestore() error {
	ctx, worker := context.Background(), backup.Worker{Points: a}
	m := &backup.Manifest{Cluster: "c", Began: time.Unix(0, 0).UTC()}
	base, err := a.archive.Begin(ctx, m, nil)
	if err != nil {
		return err
	}
	a.read, a.restored = 0, map[keys.Key]float64{}
	task := backup.Task{Action: backup.Copy, Place: a.archive.Place, Backup: m.ID, Base: base, Resumes: m.Resumes, Part: m.Parts[0]}
	copied, err := worker.Do(ctx, task)
	if err != nil {
		return err
	}
	// With Only, a restore does not pass over what the cluster has.
	m.Parts[0], task.Part, task.Action, task.Only = copied.Part, copied.Part, backup.Load, []backup.Span{copied.Part.Span}
	_, err = worker.Do(ctx, task)
	return errors.Join(err, a.archive.Finish(ctx, m))
}

// backUp is for while nothing is being written. What the backup restores must equal an export.
func (a *archivist) backUp(after string) {
	all := map[keys.Key]float64{}
	a.w.complain(a.do(func() (err error) {
		for err = a.backUpAndRestore(); errors.Is(err, route.ErrUnavailable) && !a.errand.done; {
			err = a.backUpAndRestore()
		}
		for p, value := range a.export() {
			all[keys.Key{Series: p.Key(), Time: p.time}] = value
		}
		return err
	}))
	if !maps.Equal(a.restored, all) {
		a.w.failf("after %s, the backup's %d points are not the export's %d", after, len(a.restored), len(all))
	}
}

func TestABackupThatComparesOnlyChangedTimesMissesNothing(t *testing.T) {
	const bands, bandPoints = 3, 1100
	script(t, func(w *world) {
		a, series := w.newArchivist(t), keys.Series{Feeder: "9", Meter: "m", Channel: loadChannel}
		write := func(from, to int64, value float64) {
			var points batch.Builder
			for at := from; at < to; at++ {
				points.Add([]byte(series.Key()), at, value)
			}
			w.complain(a.do(func() error { return a.errand.Write(&points, func(*write.Write) {}, passChecks) }))
		}
		w.hireAdmin()
		w.deleteAll() // with one series, each backup closes a band
		for band := range int64(bands) {
			write(band*bandPoints, (band+1)*bandPoints, 1)
			a.backUp("new readings")
		}
		if a.backUp("nothing"); a.read > 0 {
			w.failf("with nothing new, a backup read %d points", a.read)
		}

		write(bandPoints, bandPoints+1, 2)
		w.complain(w.write(w.clients[0], w.spread()))
		w.insist(pointsRange, "a split begins", (*target).split)
		w.blackout()
		w.heal()
		a.backUp("a correction, a split and a blackout")

		gone := read.Request{Spans: allPoints.Spans, From: 5, To: 6}
		w.complain(w.await(func(then func(error)) { w.admin.delete(gone, then) }))
		a.backUp("a delete")

		write(2*bandPoints, 2*bandPoints+1, 3)
		w.restoreWhatIsThere(keys.MinTime, keys.MaxTime)
		a.backUp("a correction and a restore")
	})
}

var backupBugs = []plantedBug{
	{
		name: "tell a backup of no deletions", file: "caller/query/changes.go", old: "changed = append(append(changed, p.deletions...), p.reads...)",
		new: "if BUG {\np.deletions = nil\n}\nchanged = append(append(changed, p.deletions...), p.reads...)", story: "TestABackupThatComparesOnlyChangedTimesMissesNothing",
	},
	{
		name: "compare nothing when a backup's cursor is refused", file: "caller/admin/crew.go", old: `query.Changed(ctx, p.Host, span, "")`,
		new: "query.Changed(ctx, p.Host, span, \"\")\nif BUG {\nchanged = nil\n}", story: "TestABackupThatComparesOnlyChangedTimesMissesNothing",
	},
}
