package tests

import (
	"context"
	"flag"
	"log/slog"
	"net/http"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"meterline/internal/app/httpapi"
	"meterline/internal/app/server"
	"meterline/internal/storage/vfs"
)

// diskState is the name of a file beside a node's folder, whose presence makes its disk misbehave.
type diskState string

const (
	diskSound diskState = ""
	syncFails diskState = ".sync-fails"
	// Other files are synced so often that they would hide a log that ignored its own failure.
	logSyncFails diskState = ".log-sync-fails"
	syncStalls   diskState = ".sync-stalls"
	// readsHang needs withColdFiles.
	readsHang   diskState = ".reads-hang"
	diskHasNone diskState = ".no-space"
	// diskHasNoBlock lets files be overwritten, as a full one does unless its file system copies on write.
	diskHasNoBlock diskState = ".no-block"
	overQuota      diskState = ".over-quota"
	// diskHasReserve reports no room and takes writes, as a real one does in the room that a node keeps back.
	diskHasReserve diskState = ".only-reserve"
)

// setDisk needs a cluster with faultyDisks.
func (n *node) setDisk(state diskState) {
	for _, old := range []diskState{syncFails, logSyncFails, syncStalls, readsHang, diskHasNone, diskHasNoBlock, overQuota, diskHasReserve} {
		check(n.t, os.RemoveAll(n.dir+string(old)))
	}
	if state != diskSound {
		check(n.t, os.WriteFile(n.dir+string(state), nil, 0o600))
	}
}

const diskSizeFile = ".size"

// setDiskSize needs a cluster with faultyDisks.
func (n *node) setDiskSize(bytes int) {
	check(n.t, os.WriteFile(n.dir+diskSizeFile, []byte(strconv.Itoa(bytes)), 0o600))
}

// runFaultyNode makes the test program a node, the same as `meterline node` but for its disk.
func runFaultyNode(*testing.M) error {
	config := server.Config{Logger: slog.Default()}
	flags := flag.NewFlagSet("node", flag.ExitOnError)
	flags.StringVar(&config.Dir, "dir", "", "")
	flags.StringVar(&config.Listen, "listen", "", "")
	flags.StringVar(&config.Name, "name", "", "")
	flags.Int64Var(&config.SplitBytes, "split-bytes", 0, "")
	join := flags.String("join", "", "")
	_ = flags.Parse(os.Args[2:]) // exits on an error
	config.Join = strings.Split(*join, ",")
	config.WrapDisk = func(disk vfs.FS) vfs.FS { return faultyDisk{disk, config.Dir} }
	config.HTTP = func(g server.Gateway) http.Handler {
		return httpapi.New(httpapi.Config{Client: g.Client, Ready: g.Ready, Cleared: g.Cleared, Metrics: g.Metrics, Guard: g.Guard, Running: g.Running, IgnoredTags: g.IgnoredTags, Gate: g.Gate, Logger: config.Logger})
	}
	return server.Run(context.Background(), config)
}

type faultyDisk struct {
	vfs.FS
	dir string
}

func (d faultyDisk) is(state diskState) bool {
	_, err := os.Stat(d.dir + string(state))
	return err == nil
}

func (d faultyDisk) Create(name string) (vfs.File, error) { return d.wrap(name, d.FS.Create) }
func (d faultyDisk) Open(name string) (vfs.File, error)   { return d.wrap(name, d.FS.Open) }

func (d faultyDisk) wrap(name string, open func(string) (vfs.File, error)) (vfs.File, error) {
	file, err := open(name)
	if err != nil {
		return nil, err
	}
	faulty := faultyFile{file, d, strings.HasSuffix(name, ".wal")}
	if d.is(filesAreCold) {
		return coldFile{faulty}, nil
	}
	return faulty, nil
}

func (d faultyDisk) Space() (free, total int64, err error) {
	free, total, err = d.FS.Space()
	if size, missing := os.ReadFile(d.dir + diskSizeFile); missing == nil {
		total, err = strconv.ParseInt(string(size), 10, 64)
		free = total // tests store too little to matter
	}
	if d.is(diskHasNone) || d.is(diskHasNoBlock) || d.is(diskHasReserve) {
		free = 0
	}
	return free, total, err
}

type faultyFile struct {
	vfs.File
	disk  faultyDisk
	isLog bool
}

func (f faultyFile) WriteAt(data []byte, at int64) (int, error) {
	if f.disk.is(diskHasNone) {
		return 0, syscall.ENOSPC
	}
	if size, _ := f.Size(); at+int64(len(data)) > size && f.disk.is(diskHasNoBlock) {
		return 0, syscall.ENOSPC
	}
	if f.disk.is(overQuota) {
		return 0, syscall.EDQUOT
	}
	return f.File.WriteAt(data, at)
}

func (f faultyFile) Sync() error {
	for f.disk.is(syncStalls) {
		time.Sleep(pollEvery)
	}
	if f.disk.is(syncFails) || f.isLog && f.disk.is(logSyncFails) {
		return syscall.EIO
	}
	return f.File.Sync()
}

const filesAreCold = ".cold"

// withColdFiles prepares a node whose files are never in memory.
func withColdFiles(n *node) { check(n.t, os.WriteFile(n.dir+filesAreCold, nil, 0o600)) }

type coldFile struct{ faultyFile }

func (coldFile) Cached(_, _ int64) bool { return false }
func (coldFile) Request(_, _ int64)     {}

func (f coldFile) Await(_, _ int64) bool {
	for f.disk.is(readsHang) {
		time.Sleep(pollEvery)
	}
	return true
}
