package main

import (
	"archive/tar"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
)

// entry is a file of a tar archive, or a folder if its name ends in a slash.
type entry struct {
	name    string
	mode    int64
	content []byte
}

// writeTar gives every entry to root, with the release's date.
func (r release) writeTar(w io.Writer, entries []entry) error {
	archive := tar.NewWriter(w)
	for _, e := range entries {
		header := &tar.Header{Typeflag: tar.TypeReg, Name: e.name, Mode: e.mode, Size: int64(len(e.content)), ModTime: r.date}
		if strings.HasSuffix(e.name, "/") {
			header.Typeflag = tar.TypeDir
		}
		if err := archive.WriteHeader(header); err != nil {
			return err
		}
		if _, err := archive.Write(e.content); err != nil {
			return err
		}
	}
	return archive.Close()
}

// readFiles returns the named files of a folder, and those under its named folders.
func readFiles(folder string, names ...string) (entries []entry, err error) {
	for _, name := range names {
		err = errors.Join(err, fs.WalkDir(os.DirFS(folder), name, func(name string, file fs.DirEntry, err error) error {
			if err != nil || file.IsDir() {
				return err
			}
			content, err := os.ReadFile(filepath.Join(folder, name))
			entries = append(entries, entry{name, 0o644, content})
			return err
		}))
	}
	return entries, err
}

// manual is what the archives and packages have beside the program and its units.
var manual = []string{"LICENSE", "README.md", "CHANGELOG.md", "docs", "deploy/alerts.yml", "deploy/grafana-sql.json", "deploy/helm"}

func (r release) archiveName(p program) string {
	return fmt.Sprintf("meterline_%s_linux_%s", r.number, p.arch)
}

func (r release) writeArchive(w io.Writer, p program) error {
	names := append([]string{"deploy/meterline.service", "deploy/meterline.env", "deploy/meterline-gateway.service", "deploy/gateway.env"}, manual...)
	entries, err := readFiles(root, names...)
	if err != nil {
		return err
	}
	binary, err := os.ReadFile(p.path)
	if err != nil {
		return err
	}
	entries = append(entries, entry{"meterline", 0o755, binary})
	for i := range entries {
		entries[i].name = path.Join(r.archiveName(p), entries[i].name)
	}
	zipped := gzip.NewWriter(w)
	return errors.Join(r.writeTar(zipped, entries), zipped.Close())
}
