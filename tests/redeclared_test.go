package tests

import (
	"sync"
	"testing"

	"meterline/client"
)

func TestABackupKeepsAnExchangeThatIsGivenItsFeederMeanwhile(t *testing.T) {
	t.Parallel()
	for ids, first := range map[string]string{"undeclared": "", "unique": "7"} {
		t.Run(ids, func(t *testing.T) {
			c, dest := startRefiled(t, ids, first), t.TempDir()
			declare := sync.OnceValue(func() outcome {
				return c.say("declare exchange --feeder 14 --meter 2 --channel e.kwh --time 2026-01-01T12:30:00Z --final 5012.5 --initial 5020.5")
			})
			_, err := c.db.Backup(t.Context(), client.Storage{Path: dest}, client.BackupOptions{Progress: func(p client.BackupProgress) {
				if p.Done == p.Parts {
					declare()
				}
			}})
			check(t, err)
			check(t, declare().is(0))
			c = newCluster(t, setup{}).found()
			check(t, c.command("restore", dest, "--feeder", "14").is(0))
			c.wantIncrease(24, 0)
		})
	}
}

func TestABackupBesideADeleteKeepsItsExchange(t *testing.T) {
	c, dest := startRefiled(t, "unique", "7"), t.TempDir()
	unfile := sync.OnceValue(func() outcome { return c.say("delete --feeder 7 --yes") })
	_, err := c.db.Backup(t.Context(), client.Storage{Path: dest}, client.BackupOptions{Progress: func(p client.BackupProgress) {
		if p.Done == p.Parts {
			unfile()
		}
	}})
	check(t, err)
	check(t, unfile().is(0))
	check(t, c.say("delete --feeder 14 --yes").is(0))
	check(t, c.command("restore", dest, "--feeder", "14").is(0))
	c.wantIncrease(24, 0)
}
