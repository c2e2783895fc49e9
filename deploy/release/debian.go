package main

import (
	"io"
	"io/fs"
	"path"

	"github.com/goreleaser/nfpm/v2"
	"github.com/goreleaser/nfpm/v2/deb"
	"github.com/goreleaser/nfpm/v2/files"
)

const description = "Distributed store for meter readings"

func (r release) writePackage(w io.Writer, p program) error {
	var contents files.Contents
	add := func(source, destination, kind string, mode fs.FileMode) {
		contents = append(contents, &files.Content{Source: source, Destination: destination, Type: kind, FileInfo: &files.ContentFileInfo{Mode: mode, MTime: r.date}})
	}
	add(p.path, "/usr/bin/meterline", files.TypeFile, 0o755)
	for _, unit := range []string{"meterline.service", "meterline-gateway.service"} {
		add(path.Join(root, "deploy", unit), "/usr/lib/systemd/system/"+unit, files.TypeFile, 0o644)
	}
	for _, settings := range []string{"meterline.env", "gateway.env"} {
		add(path.Join(root, "deploy", settings), "/etc/meterline/"+settings, files.TypeConfig, 0o644)
	}
	pages, err := readFiles(root, manual...)
	if err != nil {
		return err
	}
	for _, page := range pages {
		add(path.Join(root, page.name), "/usr/share/doc/meterline/"+page.name, files.TypeFile, 0o644)
	}
	return deb.Default.Package(nfpm.WithDefaults(&nfpm.Info{
		Name: "meterline", Version: r.number, Arch: p.arch, MTime: r.date, Maintainer: r.maintainer,
		Section: "database", License: "Apache-2.0", DisableGlobbing: true,
		Description: description + "\nOne program serves as a node, a gateway for SQL and HTTP, and the command line.",
		Overridables: nfpm.Overridables{
			Contents: contents,
			// The units run curl and kill.
			Depends:    []string{"curl", "passwd", "procps"},
			Recommends: []string{"ca-certificates"},
			Scripts:    nfpm.Scripts{PostInstall: "debian/postinst", PreRemove: "debian/prerm"},
		},
	}), w)
}
