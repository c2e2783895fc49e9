package tests

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"meterline/client"
	"meterline/internal/storage/store/manifest"
	"meterline/internal/storage/vfs"
)

// hasFiled reports whether the node's manifest lists a file that reaches a time.
func (n *node) hasFiled(at int64) bool {
	data, err := os.ReadFile(filepath.Join(n.dir, "points", manifest.Name))
	check(n.t, err)
	disk := vfs.NewMemory() // the folder is locked
	check(n.t, vfs.WriteAtomic(disk, manifest.Name, data))
	saved, err := manifest.Read(disk, ".")
	check(n.t, err)
	return slices.ContainsFunc(saved.Stores(), func(st manifest.Store) bool {
		return slices.ContainsFunc(st.Layers, func(l manifest.Layer) bool { return l.To > at })
	})
}

func TestKeepersThatLoseOnlyTheirLogsKeepTheirPointsUntilTheyAreDiscarded(t *testing.T) {
	c := startCluster(t, setup{})
	u, slots := customer{c, "u", 1000}, slotsBetween(0, customerSlots)
	u.write(0, customerSlots/2)
	// A delete has the keepers flush, and a purge then takes the points out of the logs.
	flush := func() {
		customer{c, "other", 1001}.write(0, 1)
		check(t, c.command("delete", "--meter", "other", "--yes").is(0))
	}
	flush()
	check(t, c.command("purge", "--wait").is(0))
	check(t, c.command("aside", "list").is(0, "no running node"))

	keepers := c.hold()[0].keepers
	for _, n := range without(c.nodes, keepers...) {
		n.terminate()
	}
	u.write(customerSlots/2, customerSlots)
	flush()
	eventually(t, "a keeper's files to be ahead of the witnesses' logs", func() error {
		return expect(keepers[0].hasFiled(slotTime(customerSlots-1)), "it has yet to flush")
	})
	kill(keepers...)
	for _, n := range keepers {
		logs, err := filepath.Glob(filepath.Join(n.dir, "log", "*.wal"))
		check(t, err)
		for _, name := range logs {
			check(t, os.Remove(name))
		}
	}
	start(c.nodes...)
	c.awaitProblem("UNAVAILABLE", "--accept-loss")
	check(t, c.command("node", "forget", "--accept-loss", keepers[0].name).is(0, "meterline aside list"))
	c.awaitHealthy()
	check(t, c.command("loss", "resent", "--all").is(0))
	c.release()
	check(t, u.has(c.db, slots...))

	check(t, c.command("delete", "--meter", u.name, "--yes").is(0))
	check(t, u.has(c.db))
	check(t, c.command("purge").is(1, keepers[0].name, "meterline aside list"))
	check(t, c.command("node", "leave", keepers[0].name).is(1, "meterline aside list"))
	all, err := c.db.Asides(t.Context())
	check(t, err)
	at := slices.IndexFunc(all, func(aside client.Aside) bool { return aside.WrittenOff && aside.Range == "r2" })
	check(t, expect(at >= 0, "the nodes have set aside %+v", all))
	saved := filepath.Join(t.TempDir(), "aside.csv")
	check(t, c.command("aside", "list").is(0, all[at].Name, "you discard it"))
	check(t, c.command("aside", "export", "nothing").is(1, "nothing"))
	check(t, c.command("aside", "export", all[at].Name, "-o", saved).is(0))

	check(t, c.command("aside", "discard").is(2, "--all"))
	check(t, c.command("aside", "discard", "--all", "--yes").is(0, all[at].Name))
	check(t, c.command("purge", "--wait").is(0))
	files := u.onDisk(customerSlots, c.nodes...)
	check(t, expect(len(files) == 0, "purge passed, and the values are in %v", files))

	check(t, c.command("import", saved).is(0))
	check(t, u.has(c.db, slots...))
}
