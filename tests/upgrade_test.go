package tests

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"meterline/internal/base/format"
	"meterline/internal/wire/transport"
)

// earlierNodeAt listens as a node of an earlier release would, until it is closed. Those of 0.1.0 name no cluster.
func earlierNodeAt(t *testing.T, addr, cluster string) *http.Server {
	listener, err := net.Listen("tcp", addr)
	check(t, err)
	server := &http.Server{Addr: listener.Addr().String(), ReadHeaderTimeout: patience, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if cluster != "" && r.Header.Get("Upgrade") == "meterline/2" {
			w.Header().Set("Upgrade", "meterline/2")
			w.Header().Set("Meterline-Cluster", cluster)
			w.WriteHeader(http.StatusSwitchingProtocols)
			return
		}
		transport.Refuse(w, http.StatusUpgradeRequired, "the node speaks meterline/2")
	})}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
	return server
}

func (n *node) awaitLogged(phrases ...string) {
	eventually(n.t, n.name+" to say why", func() error { return outcome{0, n.logged()}.is(0, phrases...) })
}

func TestFolderIsNotConvertedUntilItsPeersAreUpgraded(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"0.1.0", "5a2adf5", "a8378ce3", "e91e0900"} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			c := &cluster{setup: setup{prepare: unzip(filepath.Join("testdata", "releases", release+".zip"))}, t: t, dir: t.TempDir()}
			t.Cleanup(c.stop)
			var before []map[string]string
			for range 5 {
				before = append(before, folder{t, c.newNode().dir}.state())
			}
			for _, n := range c.nodes {
				n.join = addrs(c.nodes)
			}
			c.nodes[0].start()
			c.nodes[0].awaitLogged("until more peers run this release")
			c.nodes[0].terminate()

			last := c.nodes[4]
			earlier := earlierNodeAt(t, "127.0.0.1:0", "")
			for _, n := range c.nodes[:4] {
				n.join = append(n.join, earlier.Addr)
				n.start()
			}
			for _, n := range c.nodes[:4] {
				n.awaitLogged("until no peer runs another release", earlier.Addr)
			}
			for i, n := range c.nodes {
				check(t, expect(maps.Equal(folder{t, n.dir}.state(), before[i]), "the folder of %s has changed", n))
			}

			check(t, earlier.Close())
			last.start()
			c.db = c.connect(c.nodes...)
			c.awaitHealthy()
			c.verifyArchivedPoints()
			identity, err := os.ReadFile(filepath.Join(last.dir, "identity.json"))
			check(t, err)
			check(t, outcome{0, string(identity)}.is(0, fmt.Sprintf(`"format": %d`, format.Earliest)))
		})
	}
}

// unconvert marks a node's folder as an earlier release's.
func (n *node) unconvert() {
	folder{n.t, n.dir}.edit("identity.json", func(b []byte) []byte {
		return bytes.Replace(b, fmt.Appendf(nil, `"format": %d`, format.Latest), []byte(`"format": 2`), 1)
	})
}

func (n *node) storedCluster() string {
	var identity struct{ Cluster string }
	data, err := os.ReadFile(filepath.Join(n.dir, "identity.json"))
	check(n.t, cmp.Or(err, json.Unmarshal(data, &identity)))
	return identity.Cluster
}

func TestCopyRefusesToStartBesideAnOriginalOfAnEarlierRelease(t *testing.T) {
	live, drill := backUp(t)
	for i, cluster := range []string{"", live.c.nodes[0].storedCluster()} {
		n := drill.c.nodes[i]
		n.unconvert()
		earlierNodeAt(t, live.c.nodes[i].addr, cluster)
		n.start()
		n.mustHaveRefused("another release is running at "+live.c.nodes[i].addr, separateAdvice)
	}
}

func TestUpgradeIsRehearsedOnACopyThatTheEarlierReleaseSeparated(t *testing.T) {
	live, drill := backUp(t)
	for i, n := range drill.c.nodes {
		earlierNodeAt(t, live.c.nodes[i].addr, n.storedCluster())
		check(t, meterline(t, "node", "separate", "--dir", n.dir, "--as", "drill").is(0))
		n.unconvert()
	}
	start(drill.c.nodes...)
	drill.c.awaitHealthy()
	drill.write("drill")
	drill.verify()
}

func TestFolderThatRootSeparatesStaysItsOwners(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("only root can make another user's folder")
	}
	const service = 4321
	f := archivedFolder(t, "5a2adf5.zip", "n0")
	each := func(do func(path string, info os.FileInfo) error) {
		check(t, filepath.Walk(f.path, func(path string, info os.FileInfo, err error) error { return cmp.Or(err, do(path, info)) }))
	}
	each(func(path string, _ os.FileInfo) error { return os.Chown(path, service, service) })
	check(t, meterline(t, "node", "separate", "--dir", f.path, "--as", "drill").is(0))
	each(func(path string, info os.FileInfo) error {
		return expect(info.Sys().(*syscall.Stat_t).Uid == service, "%s is no longer the service's", path)
	})
}
