package vfs

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
)

// TestContract holds the fake to the behaviour of a real disk.
func TestContract(t *testing.T) {
	disks := map[string]func(*testing.T) FS{
		"memory": func(*testing.T) FS { return NewMemory() },
		"dir": func(t *testing.T) FS {
			d := get(OpenDir(filepath.Join(t.TempDir(), "not", "there")))
			t.Cleanup(func() { must(t, d.Close()) })
			return d
		},
	}
	clauses := map[string]func(*testing.T, FS){
		"contents": testContents, "missing": testMissing, "names": testNames, "handles": testHandles,
		"whole files": testWholeFiles, "concurrent use": testConcurrentUse, "stored bytes": testStoredBytes,
	}
	for diskName, newDisk := range disks {
		for name, clause := range clauses {
			t.Run(diskName+"/"+name, func(t *testing.T) { clause(t, newDisk(t)) })
		}
	}
}

func testContents(t *testing.T, disk FS) {
	f := create(t, disk, "f", "hello")
	get(f.WriteAt([]byte("!"), 7))
	get(f.WriteAt([]byte("J"), 0))
	get(f.WriteAt(nil, 100))
	wantFile(t, disk, "f", "Jello\x00\x00!")
	if n, err := f.ReadAt(make([]byte, 4), 6); n != 2 || !errors.Is(err, io.EOF) {
		t.Errorf("read over the end = %d, %v", n, err)
	}
	if _, err := f.ReadAt(make([]byte, 1), -1); err == nil {
		t.Error("read at a negative offset succeeded")
	}
	must(t, f.Truncate(2))
	must(t, f.Truncate(4))
	must(t, f.Sync())
	if got := string(get(f.Map())); got != "Je\x00\x00" || get(f.Size()) != 4 {
		t.Errorf("mapped %q of %d bytes", got, get(f.Size()))
	}
	if got := get(create(t, disk, "empty", "").Map()); len(got) != 0 {
		t.Errorf("an empty file mapped as %q", got)
	}
	if free, total, err := disk.Space(); err != nil || free <= 0 || free > total {
		t.Errorf("Space() = %d, %d, %v", free, total, err)
	}
}

func testStoredBytes(t *testing.T, disk FS) {
	f := create(t, disk, "f", strings.Repeat("-", 8190)+"hello")
	must(t, f.Sync())
	got := make([]byte, 6)
	n, err := f.ReadStored(got, 8190)
	if errors.Is(err, errors.ErrUnsupported) {
		t.Log("this file system cannot read past its cache")
	} else if string(got[:n]) != "hello" || !errors.Is(err, io.EOF) {
		t.Errorf("read %q, %v", got[:n], err)
	}
}

func testMissing(t *testing.T, disk FS) {
	_, openErr := disk.Open("no")
	_, createErr := disk.Create("no/f")
	_, listErr := disk.List("no")
	for i, err := range []error{openErr, createErr, listErr, disk.Remove("no"), disk.Rename("no", "f"), disk.SyncDir("no"), disk.Mkdir("no/sub")} {
		if !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("call %d returned %v", i, err)
		}
	}
}

func testNames(t *testing.T, disk FS) {
	must(t, disk.Mkdir("d"))
	create(t, disk, "d/b", "b")
	create(t, disk, "d/c", "c")
	create(t, disk, "d/a", "a")
	create(t, disk, "top", "")
	must(t, disk.Mkdir("d"))
	must(t, disk.Rename("d/c", "d/b"))
	must(t, disk.SyncDir("d"))
	wantFile(t, disk, "d/b", "c")
	for dir, want := range map[string][]string{"d": {"a", "b"}, ".": {"d", "top"}, "": {"d", "top"}} {
		if got := get(disk.List(dir)); !slices.Equal(got, want) {
			t.Errorf("List(%q) = %q, want %q", dir, got, want)
		}
	}
}

func testHandles(t *testing.T, disk FS) {
	replaced := create(t, disk, "f", "old")
	mapped := get(replaced.Map())
	removed := create(t, disk, "f", "new")
	must(t, disk.Remove("f"))
	got := make([]byte, 3)
	if get(removed.ReadAt(got, 0)); string(got) != "new" || string(mapped) != "old" {
		t.Errorf("the removed file reads %q and the replaced one %q", got, mapped)
	}
	must(t, removed.Close())
	if _, err := removed.ReadAt(got, 0); !errors.Is(err, fs.ErrClosed) || removed.Sync() == nil {
		t.Errorf("a closed file still works: %v", err)
	}
}

func testWholeFiles(t *testing.T, disk FS) {
	for _, contents := range []string{"the longer one", "short", ""} {
		must(t, WriteAtomic(disk, "f", []byte(contents)))
		wantFile(t, disk, "f", contents)
	}
	if got := get(disk.List(".")); len(got) != 1 {
		t.Errorf("left %q", got)
	}
}

func testConcurrentUse(t *testing.T, disk FS) {
	const text = "abcdefgh"
	f := create(t, disk, "f", "")
	var writers sync.WaitGroup
	for i := range len(text) {
		writers.Go(func() {
			if _, err := f.WriteAt([]byte{text[i]}, int64(i)); err != nil || f.Sync() != nil {
				t.Errorf("writer %d failed: %v", i, err)
			}
		})
	}
	writers.Wait()
	wantFile(t, disk, "f", text)
}

func TestDirIsLockedUntilClosed(t *testing.T) {
	path := t.TempDir()
	first := get(OpenDir(path))
	if _, err := OpenDir(path); !errors.Is(err, ErrLocked) {
		t.Fatalf("second OpenDir returned %v", err)
	}
	must(t, first.Close())
	must(t, get(OpenDir(path)).Close())
}

func TestDirDoesNotTakeUpAFolderPutInItsPlace(t *testing.T) {
	path := filepath.Join(t.TempDir(), "data")
	d := get(OpenDir(path))
	defer d.Close()
	must(t, os.Rename(path, path+".old"))
	must(t, os.Mkdir(path, dirMode))
	if err := d.Mkdir("log"); err == nil {
		t.Error("it wrote to a folder that another process could lock")
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func get[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func create(t *testing.T, disk FS, name, contents string) File {
	f := get(disk.Create(name))
	t.Cleanup(func() { f.Close() })
	get(f.WriteAt([]byte(contents), 0))
	return f
}

func wantFile(t *testing.T, disk FS, name, want string) {
	t.Helper()
	if got := string(get(ReadFile(disk, name))); got != want {
		t.Errorf("%s holds %q, want %q", name, got, want)
	}
}
