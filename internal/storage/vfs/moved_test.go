package vfs

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

func TestAMovedFolderHasNoMissingFilesAndItsStandInIsLeftAlone(t *testing.T) {
	root := filepath.Join(t.TempDir(), "node")
	disk, err := OpenDir(root)
	if err != nil {
		t.Fatal(err)
	}
	defer disk.Close()
	if err := errors.Join(WriteAtomic(disk, "file", nil), os.Rename(root, root+".moved")); err != nil {
		t.Fatal(err)
	}
	if _, err := disk.Open("file"); !errors.Is(err, ErrMoved) || errors.Is(err, fs.ErrNotExist) {
		t.Errorf("opening gave %v", err)
	}
	if err := errors.Join(os.Mkdir(root, dirMode), os.WriteFile(filepath.Join(root, "file"), nil, fileMode)); err != nil {
		t.Fatal(err)
	}
	if err := disk.Remove("file"); !errors.Is(err, ErrMoved) {
		t.Errorf("removing another folder's file gave %v", err)
	}
}
