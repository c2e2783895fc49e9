package tests

import (
	"archive/zip"
	"cmp"
	"context"
	bin "encoding/binary"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meterline/internal/node/replica/rangestate"
	"meterline/internal/storage/vfs"
	"meterline/internal/storage/wal"
	"meterline/internal/wire/protocol"
	"meterline/internal/wire/transport"
)

const (
	upgradeAdvice = "from a newer version of Meterline; upgrade"
	newerIdentity = `{"format": 8, "name": {"first": "n0"}}`
)

// folder is a node's folder that no node has open.
type folder struct {
	t    *testing.T
	path string
}

func archivedFolder(t *testing.T, archiveName, node string) folder {
	archive, err := zip.OpenReader(filepath.Join("testdata", "releases", archiveName))
	check(t, err)
	defer archive.Close()
	files, err := fs.Sub(archive, node)
	check(t, err)
	f := folder{t, t.TempDir()}
	check(t, os.CopyFS(f.path, files))
	return f
}

// leaveCrashDebris adds what any start that got far enough would delete.
func (f folder) leaveCrashDebris() {
	f.edit(f.last("log/*.wal"), func(b []byte) []byte { return append(b, "a torn write"...) })
	f.write("points/0000099999.seg", "a flush that was cut short")
	f.write("ballast", "")
}

func (f folder) write(name, text string) {
	check(f.t, os.WriteFile(filepath.Join(f.path, name), []byte(text), 0o600))
}

func (f folder) edit(name string, change func([]byte) []byte) {
	b, err := os.ReadFile(filepath.Join(f.path, name))
	check(f.t, err)
	f.write(name, string(change(b)))
}

func (f folder) last(pattern string) string {
	names, _ := fs.Glob(os.DirFS(f.path), pattern)
	return names[len(names)-1]
}

func (f folder) withLog(use func(*wal.Log)) {
	disk, err := vfs.OpenDir(f.path)
	check(f.t, err)
	defer disk.Close()
	log, err := wal.Open(disk, "log", wal.Options{})
	check(f.t, err)
	defer log.Close()
	use(log)
}

// editSeat changes what the log holds of a seat.
func (f folder) editSeat(change func(*wal.Group)) {
	f.withLog(func(log *wal.Log) {
		groups := log.Groups()
		change(groups[slices.IndexFunc(groups, func(g *wal.Group) bool { return len(g.Snapshot()) > 0 })])
		log.Submit()
		_, err := log.Sync()
		check(f.t, err)
	})
}

// addEntry appends an entry that is not known to be committed, and so would not be applied at once.
func (f folder) addEntry(data []byte) {
	f.editSeat(func(g *wal.Group) {
		g.Append([]wal.Entry{{Term: g.Last().Term, Index: g.Last().Index + 1, Data: data}})
	})
}

// state returns the contents of each file, and the time at which each file and folder last changed.
func (f folder) state() map[string]string {
	state := map[string]string{}
	check(f.t, filepath.Walk(f.path, func(path string, info fs.FileInfo, err error) error {
		if err == nil {
			contents, _ := os.ReadFile(path) // a folder has none
			state[path] = fmt.Sprint(info.ModTime()) + string(contents)
		}
		return err
	}))
	return state
}

func (f folder) mustBeRefusedBy(what string, args ...string) {
	before := f.state()
	next := cmp.Or(map[string]string{"the folder": "8", "a seat's record": "3", "the manifest": "5", "the segment file": "3", "a range's snapshot": "5", "a log entry": "5"}[what], "2")
	check(f.t, meterline(f.t, append(args, "--dir", f.path)...).is(1, what+" has format "+next, upgradeAdvice))
	check(f.t, expect(maps.Equal(f.state(), before), "the refusal changed the folder"))
}

// seal stores a checksum at the start of dst, as all the formats do.
func seal(dst, covered []byte) {
	bin.LittleEndian.PutUint32(dst, crc32.Checksum(covered, crc32.MakeTable(crc32.Castagnoli)))
}

func newer(record []byte) []byte { return append([]byte{record[0] + 1}, record[1:]...) }

// The offsets are those of docs/internals/formats.
func TestNewerStoredFormatIsRefusedAndNothingChanges(t *testing.T) {
	for what, makeNewer := range map[string]func(folder){
		"the folder": func(f folder) { f.write("identity.json", newerIdentity) },
		"the file of hints": func(f folder) {
			f.edit("hints", func(b []byte) []byte { b[4]++; seal(b[len(b)-4:], b[:len(b)-4]); return b })
		},
		"the log": func(f folder) {
			f.edit("log/0000000000000000.wal", func(b []byte) []byte { b[2]++; seal(b[12:], b[:12]); return b })
		},
		"the manifest": func(f folder) {
			f.edit("points/manifest", func(b []byte) []byte { b[12] = 5; seal(b[8:], b[12:28+bin.LittleEndian.Uint32(b[24:])]); return b })
		},
		"the segment file": func(f folder) {
			f.edit(f.last("points/*.seg"), func(b []byte) []byte {
				footer := b[len(b)-48:]
				footer[40] = 3
				seal(footer[44:], footer[:44])
				return b
			})
		},
		"a seat's record": func(f folder) { f.editSeat(func(g *wal.Group) { g.SetMeta(newer(newer(g.Meta()))) }) },
		"a range's snapshot": func(f folder) {
			f.editSeat(func(g *wal.Group) { g.Reset(g.Base(), newer(new(rangestate.State).Snapshot())) })
		},
		"a log entry": func(f folder) { f.addEntry(newer(new(rangestate.Command).Encode())) },
		"a batch": func(f folder) {
			f.addEntry((&rangestate.Command{Writes: []rangestate.Write{{Batch: []byte{2}}}}).Encode())
		},
	} {
		t.Run(what, func(t *testing.T) {
			t.Parallel()
			f := archivedFolder(t, "0.1.0.zip", "n0")
			makeNewer(f)
			f.leaveCrashDebris()
			f.mustBeRefusedBy(what, "node", "--listen", freeAddr(t))
		})
	}
}

func TestUnknownActionUnderAKnownFormatIsRefusedAndNothingChanges(t *testing.T) {
	t.Parallel()
	f := archivedFolder(t, "0.1.0.zip", "n0")
	f.addEntry((&rangestate.Command{Change: &rangestate.Change{Action: 200}}).Encode())
	before := f.state()
	check(t, meterline(t, "node", "--listen", freeAddr(t), "--dir", f.path).is(1, "a log entry: action 200 is not known", upgradeAdvice))
	check(t, expect(maps.Equal(f.state(), before), "the refusal changed the folder"))
}

func TestNewerLocalClusterIsRefusedAndNothingChanges(t *testing.T) {
	f := folder{t, t.TempDir()}
	f.write("cluster.json", `{"version": 2, "nodes": ["a", "b"]}`)
	f.mustBeRefusedBy("cluster.json", "up", "--port=0")
}

// A node that starts afresh after a disk error must not take a newer format for one more disk error.
func TestRunningNodeStopsAtANewerFormat(t *testing.T) {
	c := startCluster(t, setup{faultyDisks: true})
	n := c.nodes[4]
	folder{t, n.dir}.write("identity.json", newerIdentity)
	n.setDisk(syncFails)
	eventually(t, "the node to exit", func() error {
		c.nodes[0].post("power,feeder=1,meter=1 kw=1 1767225600")
		return expect(n.program.Failure() != nil, "it is running")
	})
	n.terminate()
	check(t, outcome{0, n.logged()}.is(0, upgradeAdvice))
}

// newerNode listens as a node that speaks only the next version of the wire protocol would.
func newerNode(t *testing.T) (addr string) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Upgrade", "meterline/8")
		transport.Refuse(w, http.StatusUpgradeRequired, fmt.Sprintf("the node speaks meterline/8, not %q", r.Header.Get("Upgrade")))
	}))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func TestCommandsSayThatANodeIsNewer(t *testing.T) {
	t.Parallel()
	addr := newerNode(t)
	lines := filepath.Join(t.TempDir(), "lines")
	check(t, os.WriteFile(lines, []byte("power,feeder=1,meter=1 kw=1\n"), 0o600))
	for _, command := range []string{"status", "status --ranges", "init", "query --meter=1", "list feeders", "write " + lines, "node leave n0"} {
		answer := meterline(t, append(strings.Fields(command), "--addr", addr, "--timeout=1s")...)
		if err := answer.is(1, "speaks meterline/8"); err != nil {
			t.Errorf("%s: %v", command, err)
		}
	}
}

func TestNodeRefusesNewerMessagesAndServesOn(t *testing.T) {
	c := startCluster(t, setup{})
	n := c.nodes[0]
	awaitLog := func(n *node, phrases ...string) {
		eventually(t, "a line in the log", func() error { return outcome{0, n.logged()}.is(0, phrases...) })
	}
	check(t, n.get("/wire/calls", "Connection", "Upgrade", "Upgrade", "meterline/8").is(http.StatusUpgradeRequired, "speaks meterline/7"))
	check(t, n.get("/wire/calls", "Connection", "Upgrade", "Upgrade", "meterline/1").is(http.StatusUpgradeRequired, "use the same release"))

	mesh := transport.NewMesh(transport.Security{}, func(string) {})
	defer mesh.Close()
	mesh.Send(n.addr, transport.LaneControl, []byte{8, 0})
	awaitLog(n, "a peer's message has format 8", upgradeAdvice)

	request, err := (&protocol.WriteRequest{Pieces: []protocol.WritePiece{{Range: 1, Batch: []byte{2}}}}).MarshalMsg(nil)
	check(t, err)
	check(t, n.call(protocol.MethodWrite, request).is(0, "a batch has format 2", upgradeAdvice))
	check(t, n.call(200, nil).is(1, "upgrade this node"))

	check(t, n.post("power,feeder=1,meter=1 kw=1 1767225600").is(http.StatusNoContent))

	joiner := c.newNode()
	joiner.join = []string{newerNode(t)}
	joiner.start()
	awaitLog(joiner, "speaks meterline/8")
}

// call makes one call of the wire protocol. It gives code 0 and the reply's bytes, or code 1 and an error.
func (n *node) call(method protocol.Method, request []byte) outcome {
	pool := transport.NewPool(transport.Security{})
	defer pool.Close()
	ctx, cancel := context.WithTimeout(n.t.Context(), patience)
	defer cancel()
	stream, err := pool.Call(ctx, n.addr, method, request)
	check(n.t, err)
	defer stream.Close()
	frame, err := stream.Recv()
	if err != nil {
		return outcome{1, err.Error()}
	}
	return outcome{0, string(frame)}
}
