package main

import (
	"bytes"
	"encoding/pem"
	"io"
	"os"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/types"
	"golang.org/x/crypto/x509roots/fallback/bundle"
)

// writeImage writes an OCI layout as a tar archive. Its one tag is the release's number, for all the programs' architectures.
func (r release) writeImage(w io.Writer, programs []program, scratch string) error {
	index := v1.ImageIndex(empty.Index)
	for _, p := range programs {
		image, err := r.image(p)
		if err != nil {
			return err
		}
		index = mutate.AppendManifests(index, mutate.IndexAddendum{Add: image, Descriptor: v1.Descriptor{Platform: &v1.Platform{OS: "linux", Architecture: p.arch}}})
	}
	folder, err := layout.Write(scratch, empty.Index)
	if err != nil {
		return err
	}
	if err := folder.AppendIndex(index, layout.WithAnnotations(map[string]string{"org.opencontainers.image.ref.name": r.number})); err != nil {
		return err
	}
	entries, err := readFiles(scratch, ".")
	if err != nil {
		return err
	}
	return r.writeTar(w, entries)
}

// image has no base. The program is static, and has its own time zones.
func (r release) image(p program) (v1.Image, error) {
	binary, err := os.ReadFile(p.path)
	if err != nil {
		return nil, err
	}
	entries, err := readFiles(root, "LICENSE")
	if err != nil {
		return nil, err
	}
	var content bytes.Buffer
	err = r.writeTar(&content, append(entries, []entry{
		{"etc/", 0o755, nil}, {"etc/ssl/", 0o755, nil}, {"etc/ssl/certs/", 0o755, nil}, {"etc/ssl/certs/ca-certificates.crt", 0o644, publicAuthorities()},
		{"tmp/", 0o1777, nil},
		{"usr/", 0o755, nil}, {"usr/bin/", 0o755, nil}, {"usr/bin/meterline", 0o755, binary},
	}...))
	if err != nil {
		return nil, err
	}
	open := func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(content.Bytes())), nil }
	layer, err := tarball.LayerFromOpener(open, tarball.WithMediaType(types.OCILayer), tarball.WithCompressedCaching)
	if err != nil {
		return nil, err
	}
	blank := mutate.ConfigMediaType(mutate.MediaType(empty.Image, types.OCIManifestSchema1), types.OCIConfigJSON)
	image, err := mutate.ConfigFile(blank, &v1.ConfigFile{
		OS: "linux", Architecture: p.arch, Created: v1.Time{Time: r.date}, RootFS: v1.RootFS{Type: "layers"},
		Config: v1.Config{
			Entrypoint: []string{"/usr/bin/meterline"}, Env: []string{"PATH=/usr/bin"}, User: "65532:65532",
			ExposedPorts: map[string]struct{}{"8419/tcp": {}, "8420/tcp": {}, "8420/udp": {}},
			Labels: map[string]string{
				"org.opencontainers.image.title": "meterline", "org.opencontainers.image.description": description,
				"org.opencontainers.image.version": r.number, "org.opencontainers.image.licenses": "Apache-2.0",
			},
		},
	})
	if err != nil {
		return nil, err
	}
	return mutate.AppendLayers(image, layer)
}

// publicAuthorities are Mozilla's, for backups to S3. Those with constraints are left out, as PEM cannot state any.
func publicAuthorities() (text []byte) {
	for authority := range bundle.Roots() {
		if authority.Constraint == nil {
			text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: authority.Certificate})...)
		}
	}
	return text
}
