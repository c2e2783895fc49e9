package tests

import (
	"errors"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/caller/remote"
	"meterline/internal/caller/route"
	"meterline/internal/cluster/setting"
	"meterline/internal/wire/transport"
)

// remote is for the writes that no command makes.
func (c *cluster) remote() *remote.Cluster {
	r := remote.New(route.Config{Seeds: addrs(c.nodes)}, transport.NewPoolFor(transport.Security{}, addrs(c.nodes)), time.Minute)
	c.t.Cleanup(r.Close)
	return r
}

// doubtDeclarations makes the entry that an accepted loss of exchanges or attributes does.
func (c *cluster) doubtDeclarations() {
	check(c.t, setting.Set(c.t.Context(), c.remote().Setting(remote.DeclarationsSetting), `{"unsure":true}`))
}

func TestDamagedAttributesFailEveryCheckOfABackup(t *testing.T) {
	c, dest := startConnected(t), t.TempDir()
	c.backUp(dest)
	shared := backupFiles(t, dest, pieces)
	check(t, c.loadMeters("meter,phase\n1,C\n").is(0))
	c.backUp(dest)
	for _, name := range backupFiles(t, dest, pieces) {
		if !slices.Contains(shared, name) {
			data, err := os.ReadFile(name)
			check(t, err)
			data[len(data)/2] ^= 1
			check(t, errors.Join(os.Remove(name), os.WriteFile(name, data, 0o600)))
		}
	}
	check(t, meterline(t, "backup", "verify", dest).is(1, "damaged"))
	check(t, c.command("backup", "verify", dest, "--on-nodes", "--feeder", "14").is(1, "damaged"))
	check(t, meterline(t, "backup", "prune", dest, "--keep", "1").is(1, "damaged"))
	check(t, meterline(t, "backup", "verify", dest, "--number", "1").is(0))

	other := newCluster(t, setup{}).found()
	check(t, other.command("restore", dest).is(1, "damaged", "partial restore"))
	check(t, expect(!strings.Contains(other.export("--all"), "e.kwh"), "the refused restore has written points"))
	check(t, other.command("restore", dest, "--partial").is(3, "is restored"))
	check(t, expect(other.export("--all") == c.export("--all"), "the partial restore lacks points"))
	check(t, other.say("meters").is(3, "declare confirm"))
}

func TestABackupOfWhatIsInDoubtRemovesNoOlderOne(t *testing.T) {
	c, dest := startConnected(t), t.TempDir()
	whole := c.backUp(dest)
	wantPartial := func(cause string, made outcome) {
		t.Helper()
		check(t, made.is(3, cause))
		check(t, meterline(t, "backup", "verify", dest).is(3, cause))
		check(t, meterline(t, "backup", "prune", dest, "--keep", "1").is(1, cause))
		check(t, meterline(t, "backup", "verify", dest, "--number", "1").is(0))
		check(t, c.command("restore", dest, "--overwrite").is(1, cause))
		last, err := c.db.LastBackup(t.Context())
		check(t, expect(err == nil && last.Equal(whole.Began), "the last backup is of %v: %v", last, err))
	}
	backUpBeside := func(meanwhile func()) outcome {
		once := sync.OnceFunc(meanwhile)
		_, err := c.db.Backup(t.Context(), client.Storage{Path: dest}, client.BackupOptions{Keep: 1, Progress: func(client.BackupProgress) { once() }})
		if _, partial := errors.AsType[*client.PartialError](err); !partial {
			t.Fatalf("the backup ended with %v", err)
		}
		return outcome{code: 3, text: err.Error()}
	}

	wantPartial("declare confirm", backUpBeside(c.doubtDeclarations))
	wantPartial("declare confirm", c.command("backup", dest, "--keep", "1"))
	check(t, c.say("declare confirm").is(0))

	// A range that holds a later retention than the setting shows that a loss has taken one.
	_, err := c.db.RetentionSince(t.Context(), time.Now().UnixNano())
	check(t, err)
	wantPartial("meterline retention", c.command("backup", dest, "--keep", "1"))
	check(t, c.say("retention off").is(0))

	// The restore ends once the backup has begun on the attributes, and before it comes to the marked points.
	again := client.RestoreOptions{VerifyOptions: client.VerifyOptions{Number: 1}, Overwrite: true}
	c.interruptRestore(dest, again, "load")
	wantPartial("possibly lost", backUpBeside(func() {
		if _, err := c.db.Restore(t.Context(), client.Storage{Path: dest}, again); err != nil {
			t.Error(err)
		}
	}))

	c.backUp(dest, "--keep", "1")
	check(t, meterline(t, "backup", "verify", dest, "--number", "1").is(1, "no backup 1"))
}

func TestASampledBackupDoesNotHideTheAgeOfItsUnreadFiles(t *testing.T) {
	c, dest := startConnected(t), t.TempDir()
	whole, sampled := c.backUp(dest), c.backUp(dest, "--read-back-one-in", "25")
	last, err := c.db.LastBackup(t.Context())
	check(t, expect(err == nil && last.Equal(whole.Began) && sampled.ReadBackSince.Equal(last), "the last backup is of %v, after %+v: %v", last, sampled, err))
}
