package tests

import (
	"bytes"
	"cmp"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"meterline/internal/transport"
)

// earlierNodeAt listens as a node of the release before would, until it is closed.
func earlierNodeAt(t *testing.T, addr string) *http.Server {
	listener, err := net.Listen("tcp", addr)
	check(t, err)
	server := &http.Server{Addr: listener.Addr().String(), ReadHeaderTimeout: patience, Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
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
	for _, release := range []string{"0.1.0", "5a2adf5"} {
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
			earlier := earlierNodeAt(t, "127.0.0.1:0")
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
			check(t, outcome{0, string(identity)}.is(0, `"format": 2`))
		})
	}
}

func TestCopyRefusesToStartBesideAnOriginalOfAnEarlierRelease(t *testing.T) {
	live, drill := backUp(t)
	n := drill.c.nodes[0]
	folder{t, n.dir}.edit("identity.json", func(b []byte) []byte {
		return bytes.Replace(b, []byte(`"format": 2`), []byte(`"format": 1`), 1)
	})
	earlierNodeAt(t, live.c.nodes[0].addr)
	n.start()
	n.mustHaveRefused("another release is running at "+live.c.nodes[0].addr, separateAdvice)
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
