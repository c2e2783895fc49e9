package formats

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meterline/internal/base/format"
	"meterline/internal/lab/nextversion"
	"meterline/internal/node/replica/rangestate"
)

var update = flag.Bool("update", false, "rewrite the record of the latest version, unless that is released")

const (
	refreshAdvice = "This version is not released, so it may change. Run `go test ./internal/lab/formats -update`, and commit the result."
	gateAdvice    = "Programs of that version must go on working beside this one. See \"Changing a format\" in docs/internals/formats.md."
)

func must(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

func recordFile(v format.Version) string { return fmt.Sprintf("testdata/version%d.txt", v) }

func recorded(t *testing.T, v format.Version) record {
	text, err := os.ReadFile(recordFile(v))
	if !os.IsNotExist(err) {
		must(t, err)
	}
	return parse(string(text))
}

// released returns the version of the latest release whose folders the tests keep.
func released(t *testing.T) (latest format.Version) {
	archives, _ := filepath.Glob("../../../tests/testdata/releases/*.zip")
	for _, name := range archives {
		archive, err := zip.OpenReader(name)
		must(t, err)
		defer archive.Close()
		var folder struct{ Format format.Version }
		identity, err := fs.ReadFile(archive, "n0/identity.json")
		must(t, err)
		must(t, json.Unmarshal(identity, &folder))
		latest = max(latest, folder.Format)
	}
	if latest == 0 {
		t.Fatal("no release was found")
	}
	return latest
}

func TestNothingStoredOrSentChangesWithoutAGate(t *testing.T) {
	t.Parallel()
	now, err := list(nil)
	must(t, err)
	released := released(t)
	for v := format.First; v <= format.Latest; v++ {
		was, is := recorded(t, v), now.at(v)
		changes := was.changesIn(is)
		switch {
		case v <= released && len(was) == 0:
			t.Errorf("%s is missing", recordFile(v))
		case v <= released || v < format.Latest:
			if len(changes) > 0 {
				t.Errorf("version %d has changed:\n%s\n%s", v, strings.Join(changes, "\n"), gateAdvice)
			}
		case *update:
			must(t, os.WriteFile(recordFile(v), []byte(is.String()), 0o644))
		case was.String() != is.String():
			added := slices.DeleteFunc(slices.Sorted(maps.Keys(is)), func(subject string) bool { return was[subject] != nil })
			t.Errorf("version %d differs from its record:\n%s\nnew types: %v\n%s", v, strings.Join(changes, "\n"), added, refreshAdvice)
		}
	}
	for _, each := range now.lines {
		var name string
		var action rangestate.Action
		if _, err := fmt.Sscanf(each.String(), "rangestate.Action: %s = %d", &name, &action); err == nil && action.Since() != max(each.since, format.First) {
			t.Errorf("the comment of %s and rangestate.addedIn give different versions", name)
		}
	}
}

// The test build changes the types as an author should, and then as one might by mistake.
func TestGatedChangesPassAndOthersDoNot(t *testing.T) {
	if *update {
		t.Skip("it has no record")
	}
	t.Parallel()
	before, err := list(nil)
	must(t, err)
	sources, err := nextversion.Sources(t.Context(), t.TempDir())
	must(t, err)
	mistakes := map[string][2]string{
		"+ rangestate.Action: Oops = ":      {"\n\tendOfActions\n", "\n\tOops\n\tendOfActions\n"},
		"+ protocol.ScanRequest: Oops bool": {"type ScanRequest struct {", "type ScanRequest struct {\nOops bool"},
		"- tree.Query: by position":         {" Query Answer ", " Answer "},
	}
	for _, mistake := range mistakes {
		for path, source := range sources {
			sources[path] = bytes.Replace(source, []byte(mistake[0]), []byte(mistake[1]), 1)
		}
	}
	after, err := list(sources)
	must(t, err)
	changes := before.at(format.Latest).changesIn(after.at(format.Latest))
	for want := range mistakes {
		if !slices.ContainsFunc(changes, func(change string) bool { return strings.HasPrefix(change, want) }) {
			t.Errorf("%q went unnoticed", want)
		}
	}
	if all := strings.Join(changes, "\n"); strings.Contains(all, "Trial") || strings.Contains(all, "Try") || len(changes) != len(mistakes)+1 {
		t.Errorf("a gated change counts as one of the earlier version:\n%s", all)
	}
	if next := after.at(nextversion.Version).String(); !strings.Contains(next, "rangestate.Action: Try") || !strings.Contains(next, "rangestate.Change: Trial") {
		t.Error("the next version's record would lack its changes")
	}
}
