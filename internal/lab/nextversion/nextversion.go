// Package nextversion makes a test build: this program as if a release had added a version, with a new log entry and new fields.
// It changes a copy of the source as docs/internals/formats.md tells an author to, so the shipped code holds none of it.
package nextversion

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/tools/imports"
)

// Sources returns the text of each file that differs in the test build, by its path. The working directory must be inside the module.
func Sources(ctx context.Context, scratch string) (map[string][]byte, error) {
	root, err := run(ctx, "", "go", "list", "-m", "-f", "{{.Dir}}")
	if err != nil {
		return nil, err
	}
	sources := map[string][]byte{}
	for _, e := range edits {
		path := filepath.Join(root, "internal", e.file)
		if sources[path] == nil {
			sources[path], _ = os.ReadFile(path) // it may be a new one
		}
		if sources[path], err = e.apply(string(sources[path])); err != nil {
			return nil, err
		}
	}
	generator, err := run(ctx, "", "go", "tool", "-n", "msgp")
	if err != nil {
		return nil, err
	}
	for _, path := range slices.Sorted(maps.Keys(sources)) {
		if sources[path], err = mendImports(path, sources[path]); err != nil {
			return nil, err
		}
		if directive := generates.FindSubmatch(sources[path]); directive != nil {
			if err := generate(ctx, scratch, append([]string{generator}, strings.Fields(string(directive[1]))...), path, sources); err != nil {
				return nil, err
			}
		}
	}
	return sources, nil
}

func (e edit) apply(source string) ([]byte, error) {
	text := strings.NewReplacer("OLD", e.old, "NEXT", fmt.Sprint(Version)).Replace(e.new)
	if e.old == "" {
		return []byte(source + "\n" + text), nil
	}
	if n := strings.Count(source, e.old); n != 1 {
		return nil, fmt.Errorf("internal/lab/nextversion/edits.go needs %q once in %s, which has it %d times", e.old, e.file, n)
	}
	return []byte(strings.Replace(source, e.old, text, 1)), nil
}

// mendImports offers package format, which goimports would have to search for.
func mendImports(path string, source []byte) ([]byte, error) {
	const offered = `"meterline/internal/base/format"`
	if !bytes.Contains(source, []byte(offered)) {
		source = bytes.Replace(source, []byte("import ("), []byte("import (\n"+offered), 1)
	}
	return imports.Process(path, source, nil)
}

var generates = regexp.MustCompile(`(?m)^//go:generate go tool msgp (.*)$`)

// generate gives the generator no path that differs between runs, so that Go's cache keeps the build.
func generate(ctx context.Context, scratch string, command []string, path string, sources map[string][]byte) error {
	name := filepath.Base(path)
	if err := os.WriteFile(filepath.Join(scratch, name), sources[path], 0o600); err != nil {
		return err
	}
	_, err := run(ctx, scratch, append(command, "-file", name)...)
	if generated := strings.TrimSuffix(name, ".go") + "_gen.go"; err == nil {
		sources[filepath.Join(filepath.Dir(path), generated)], err = os.ReadFile(filepath.Join(scratch, generated))
	}
	return err
}

// Build puts the test build of some programs, such as meterline, in a folder.
func Build(ctx context.Context, dir string, programs ...string) error {
	scratch, err := os.MkdirTemp(dir, "sources")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	sources, err := Sources(ctx, scratch)
	if err != nil {
		return err
	}
	replace := map[string]string{}
	for path, source := range sources {
		replace[path] = filepath.Join(scratch, fmt.Sprint(len(replace), ".go"))
		if err := os.WriteFile(replace[path], source, 0o600); err != nil {
			return err
		}
	}
	overlay, _ := json.Marshal(map[string]any{"Replace": replace}) // cannot fail: it is all text
	command := []string{"go", "build", "-overlay", filepath.Join(scratch, "overlay.json"), "-o", dir}
	for _, program := range programs {
		command = append(command, "meterline/cmd/"+program)
	}
	if err = os.WriteFile(filepath.Join(scratch, "overlay.json"), overlay, 0o600); err == nil {
		_, err = run(ctx, "", command...)
	}
	return err
}

func run(ctx context.Context, dir string, command ...string) (string, error) {
	var complaints strings.Builder
	cmd := exec.CommandContext(ctx, command[0], command[1:]...)
	cmd.Dir, cmd.Stderr = dir, &complaints
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w\n%s", strings.Join(command, " "), err, &complaints)
	}
	return strings.TrimSpace(string(out)), nil
}
