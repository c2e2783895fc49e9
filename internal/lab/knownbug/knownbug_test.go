package knownbug

import (
	"errors"
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"
)

type verdict struct {
	testing.TB
	failed bool
}

func (v *verdict) Error(...any) { v.failed = true }

func TestOnlyAVanishedSteadyBugFails(t *testing.T) {
	for _, c := range []struct {
		name    string
		mark    func(testing.TB, error)
		symptom error
		fails   bool
	}{
		{"steady and shown", Shows, errors.New("lost"), false},
		{"steady and gone", Shows, nil, true},
		{"rare and shown", MayShow, errors.New("lost"), false},
		{"rare and not shown", MayShow, nil, false},
	} {
		v := &verdict{TB: t}
		if c.mark(v, c.symptom); v.failed != c.fails {
			t.Errorf("%s: failed is %v", c.name, v.failed)
		}
	}
}

func TestTheKnownIssuesNameTheMarkedTestsAndNoOthers(t *testing.T) {
	root := os.DirFS("../../..")
	page, err := fs.ReadFile(root, "docs/known-issues.md")
	if err != nil {
		t.Fatal(err)
	}
	named := map[string]bool{}
	for _, name := range regexp.MustCompile(`\bTest[A-Z]\w+`).FindAllString(string(page), -1) {
		named[name] = true
	}
	for _, name := range markedTests(t, root) {
		if !named[name] {
			t.Errorf("%s is expected to fail, and docs/known-issues.md does not name it", name)
		}
		delete(named, name)
	}
	for name := range named {
		t.Errorf("docs/known-issues.md names %s, which is not marked as expected to fail", name)
	}
}

func markedTests(t *testing.T, root fs.FS) (names []string) {
	test := regexp.MustCompile(`(?ms)^func (Test\w+)\(.*?^}`)
	for _, top := range []string{"client", "cmd", "experiments", "internal", "tests"} {
		err := fs.WalkDir(root, top, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, "_test.go") || strings.HasPrefix(path, "internal/lab/knownbug/") {
				return err
			}
			source, err := fs.ReadFile(root, path)
			for _, match := range test.FindAllStringSubmatch(string(source), -1) {
				if strings.Contains(match[0], "knownbug.") {
					names = append(names, match[1])
				}
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	return names
}
