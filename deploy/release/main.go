// Command release builds a release's archives, Debian packages and OCI image. It needs no container engine.
//
//	go -C deploy/release run .
//
// It is a module of its own, so that its dependencies never ship.
package main

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"time"
)

// root is the repository's, from this folder.
const root = "../.."

// release is what all the files have in common.
type release struct {
	number, maintainer string
	// date is given to every file, so that one commit always gives the same bytes.
	date time.Time
}

// program is the one built for an architecture of Linux, by Go's name for that.
type program struct{ arch, path string }

func main() {
	out := flag.String("out", filepath.Join(root, "dist"), "the `folder` to write to")
	built := flag.String("program", "", "package this `file`, for this machine's architecture alone, and build none")
	maintainer := flag.String("maintainer", "Meterline <root@localhost>", "the Debian package's `contact`")
	flag.Parse()
	log.SetFlags(0)
	if err := run(*out, *built, *maintainer); err != nil {
		log.Fatal("release: ", err)
	}
}

func run(out, built, maintainer string) error {
	number, err := os.ReadFile(filepath.Join(root, "internal/app/cli/release.txt"))
	if err != nil {
		return fmt.Errorf("run it as `go -C deploy/release run .`: %w", err)
	}
	r := release{number: strings.TrimSpace(string(number)), maintainer: maintainer}
	if r.date, err = sourceDate(); err != nil {
		return err
	}
	scratch, err := os.MkdirTemp("", "meterline-release")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	programs := []program{{runtime.GOARCH, built}}
	if built == "" {
		if programs, err = buildPrograms(scratch); err != nil {
			return err
		}
	}

	if err := os.MkdirAll(out, 0o755); err != nil {
		return err
	}
	d := &distribution{folder: out}
	for _, p := range programs {
		d.add(r.archiveName(p)+".tar.gz", func(w io.Writer) error { return r.writeArchive(w, p) })
		d.add(fmt.Sprintf("meterline_%s_%s.deb", r.number, p.arch), func(w io.Writer) error { return r.writePackage(w, p) })
	}
	d.add("meterline_"+r.number+"_oci.tar", func(w io.Writer) error { return r.writeImage(w, programs, filepath.Join(scratch, "image")) })
	if d.err != nil {
		return d.err
	}
	return os.WriteFile(filepath.Join(out, "SHA256SUMS"), d.sums, 0o644)
}

// sourceDate is SOURCE_DATE_EPOCH, or else the last commit's, or else the present.
func sourceDate() (time.Time, error) {
	committed, _ := exec.Command("git", "log", "-1", "--format=%ct").Output() // an exported tree has no commit
	text := cmp.Or(os.Getenv("SOURCE_DATE_EPOCH"), strings.TrimSpace(string(committed)))
	if text == "" {
		return time.Now().UTC().Truncate(time.Second), nil
	}
	seconds, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return time.Time{}, fmt.Errorf("SOURCE_DATE_EPOCH: %w", err)
	}
	return time.Unix(seconds, 0).UTC(), nil
}

func buildPrograms(folder string) (programs []program, err error) {
	for _, arch := range []string{"amd64", "arm64"} {
		log.Print("building for ", arch)
		p := program{arch, filepath.Join(folder, arch)}
		build := exec.Command("go", "build", "-trimpath", "-o", p.path, "./cmd/meterline")
		build.Dir, build.Stderr = root, os.Stderr
		build.Env = append(os.Environ(), "CGO_ENABLED=0", "GOOS=linux", "GOARCH="+arch)
		if err := build.Run(); err != nil {
			return nil, fmt.Errorf("building for %s: %w", arch, err)
		}
		programs = append(programs, p)
	}
	return programs, nil
}

// distribution writes files and notes their checksums, until one fails.
type distribution struct {
	folder string
	sums   []byte
	err    error
}

func (d *distribution) add(name string, write func(io.Writer) error) {
	if d.err != nil {
		return
	}
	file, err := os.Create(filepath.Join(d.folder, name))
	if err != nil {
		d.err = err
		return
	}
	hash := sha256.New()
	if err := errors.Join(write(io.MultiWriter(file, hash)), file.Close()); err != nil {
		d.err = errors.Join(fmt.Errorf("%s: %w", name, err), os.Remove(file.Name()))
		return
	}
	d.sums = fmt.Appendf(d.sums, "%x  %s\n", hash.Sum(nil), name)
	log.Print("wrote ", name)
}
