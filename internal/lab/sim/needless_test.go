package sim

import (
	"archive/zip"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/node"
	"meterline/internal/storage/vfs"
	"meterline/internal/wire/protocol"
)

// On real processes a copy for balance may begin at any time. Here the balancer is held, so no copy has an excuse.

func (w *world) liveKeepers(id cluster.RangeID) (keepers []*machine) {
	routes := w.newestRoutes()
	route := &routes[slices.IndexFunc(routes, func(r cluster.Route) bool { return r.ID == id })]
	for _, seat := range route.Seats {
		if m := w.byAddr[seat.Node.Addr]; seat.Keeper && m.process != nil {
			keepers = append(keepers, m)
		}
	}
	return keepers
}

func TestALastCopyIsRepairedAtOnceWhileTwoCopiesWait(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		heir := w.spare()
		w.holdDice(true)
		w.spare()
		w.holdDice(true)
		former := w.settled(cluster.RootRange).keepers[0]
		former.stop(false) // a keeper that runs is not replaced outright
		w.replace(cluster.RootRange, former, heir, true)
		former.start()
		w.holdDice(true)
		w.settled(cluster.RootRange)
		w.settled(pointsRange)
		of := w.liveKeepers(pointsRange)
		shared := w.liveKeepers(cluster.RootRange)[slices.IndexFunc(w.liveKeepers(cluster.RootRange), func(m *machine) bool { return slices.Contains(of, m) })]
		w.destroyAll(heir, shared)
		two := w.liveKeepers(pointsRange)
		if len(two) != 2 || len(w.liveKeepers(cluster.RootRange)) != 1 {
			w.failf("the story is stuck before one range has two copies and the other one")
		}
		w.until("the last copy has a second", func() bool { return len(w.liveKeepers(cluster.RootRange)) >= 2 })
		if w.runUntil(time.Minute, func() bool { return !slices.Equal(w.liveKeepers(pointsRange), two) }) {
			w.failf("a range with two copies did not wait: %v, then %v", two, w.liveKeepers(pointsRange))
		}
	})
}

// unzip gives the machine the folder of its name.
func (m *machine) unzip(archive fs.FS) error {
	folder, err := fs.Sub(archive, m.self.Name)
	if err != nil {
		return err
	}
	return fs.WalkDir(folder, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || name == "." {
			return err
		} else if entry.IsDir() {
			return m.disk.Mkdir(name)
		}
		data, err := fs.ReadFile(folder, name)
		if err != nil {
			return err
		}
		return vfs.WriteAtomic(m.disk, name, data)
	})
}

func TestFoldersOfEveryReleaseNeedNoCopy(t *testing.T) {
	t.Parallel()
	const nodes = 6
	for kind, host := range map[string]string{"releases": "127.84.20.1", "eventful": "127.84.21.1"} {
		paths, _ := filepath.Glob(filepath.Join("../../../tests/testdata", kind, "*.zip"))
		if len(paths) == 0 {
			t.Fatalf("there are no archives in %s", kind)
		}
		for _, path := range paths {
			firstPort := 2001
			if filepath.Base(path) == "a8378ce3.zip" {
				firstPort = 20001
			}
			t.Run(kind+"/"+filepath.Base(path), func(t *testing.T) {
				t.Parallel()
				playSeed(t, 1, func(w *world) {
					archive, err := zip.OpenReader(path)
					w.complain(err)
					defer archive.Close()
					calm(w)
					w.shape.zones, w.shape.policy.RepairAfter, w.shape.tuning.MaxLogBytes = 0, time.Hour, 1<<30
					for i := range nodes {
						m := w.addMachine()
						m.self = cluster.Node{Name: fmt.Sprint("n", i), Addr: fmt.Sprint(host, ":", firstPort+i)}
						w.byAddr[m.self.Addr] = m
						w.complain(m.unzip(archive))
						if stamps, _ := fs.Glob(archive, m.self.Name+"/log/stamp-*"); len(stamps) > 0 {
							w.complain(node.Moved(m.disk, false))
						}
					}
					w.weather.intercept = func(m *machine, x *exchange) bool {
						if x.method == protocol.MethodCopy {
							w.failf("history had to be copied from %s", m)
						}
						return false
					}
					startAll(w.machines)
					w.holdDice(true)
					w.requireHealth()
					w.runFor(time.Minute)
					w.requireHealth()
				})
			})
		}
	}
}
