package tests

import (
	"errors"
	"slices"
	"sync"
	"testing"

	"meterline/client"
)

func TestABackupBesideCorrectionsGivesAUniqueReadingOneValue(t *testing.T) {
	original, dest := startCluster(t, setup{splitBytes: smallRanges}), t.TempDir()
	check(t, original.command("declare", "ids", "unique").is(0))
	original.send("m", "1@0=0 | 9@0=0")
	done := original.beginSlowBackup(dest)
	for value := 1.0; len(done) == 0; value++ {
		check(t, original.db.Write(t.Context(), []client.Point{{Feeder: "9", Meter: "m", Channel: "p.kw", Time: epoch * 1e9, Value: value}}))
	}
	check(t, <-done)

	c := newCluster(t, setup{}).found()
	check(t, c.command("restore", dest).is(0))
	values := c.values(client.Query{Feeders: []client.FeederSpan{{First: "1", Last: "1"}, {First: "9", Last: "9"}}})
	check(t, expect(len(values) == 2 && slices.Min(values) == slices.Max(values), "the reading has the values %v", values))
}

func TestABackupBesideAChangeOfIDsHasTheLaterOnes(t *testing.T) {
	c, dest := smallBackup(t)
	declare := sync.OnceValue(func() error { return c.command("declare", "ids", "per-feeder").is(0) })
	_, err := c.db.Backup(t.Context(), client.Storage{Path: dest}, client.BackupOptions{Progress: func(client.BackupProgress) { _ = declare() }})
	check(t, errors.Join(err, declare()))
	check(t, c.command("restore", dest, "--overwrite").is(0))
}

// beginSlowBackup first fills the feeders 2 to 8, so that 1 and 9 are read at different moments.
func (c *cluster) beginSlowBackup(dest string) <-chan error {
	t := c.t
	var bulk []client.Point
	for i := range int64(3 * megabyte / 8) {
		bulk = append(bulk, client.Point{Feeder: string("2345678"[i%7]), Meter: "bulk" + string("2345678"[i%7]), Channel: "kw", Time: slotTime(i), Value: reading(0, i)})
	}
	check(t, c.db.Write(t.Context(), bulk))
	c.filled = 2 * megabyte
	c.settle()

	done := make(chan error, 1)
	go func() {
		_, err := c.db.Backup(t.Context(), client.Storage{Path: dest}, client.BackupOptions{Rate: megabyte})
		done <- err
	}()
	return done
}
