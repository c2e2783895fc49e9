package tests

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// layer is a row of the table in docs/internals/architecture.md. It takes in the packages in its packages' folders.
type layer struct {
	depth         int
	deterministic bool
}

type layers map[string]layer

func readLayers(t *testing.T) layers {
	page, err := os.ReadFile("../docs/internals/architecture.md")
	check(t, err)
	_, table, _ := strings.Cut(string(page), "| package | job | deterministic |")
	all := layers{}
	for depth, row := range regexp.MustCompile("(?m)^\\| (`[^|]*)\\|[^|]*\\|([^|]*)\\|$").FindAllStringSubmatch(table, -1) {
		for _, name := range strings.Fields(strings.NewReplacer("`", "", ",", "").Replace(row[1])) {
			if name != "client" && !strings.HasPrefix(name, "cmd/") {
				name = "internal/" + name
			}
			check(t, expect(isFolder("../"+name), "docs/internals/architecture.md names %s, which does not exist", name))
			all[name] = layer{depth, strings.TrimSpace(row[2]) == "yes"}
		}
	}
	return all
}

func isFolder(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir()
}

func (all layers) of(t *testing.T, pkg string) layer {
	for dir := pkg; dir != "."; dir = path.Dir(dir) {
		if found, ok := all[dir]; ok {
			return found
		}
	}
	t.Fatalf("%s needs a place in the table in docs/internals/architecture.md", pkg)
	return layer{}
}

// eachSource visits every file but the tests, whatever system it is for.
func eachSource(t *testing.T, visit func(name string, file *ast.File)) {
	for _, root := range []string{"cmd", "client", "internal"} {
		check(t, fs.WalkDir(os.DirFS(".."), root, func(name string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") {
				return err
			}
			file, err := parser.ParseFile(token.NewFileSet(), "../"+name, nil, parser.SkipObjectResolution)
			if err == nil {
				visit(name, file)
			}
			return err
		}))
	}
}

func TestImportsRunDownward(t *testing.T) {
	all := readLayers(t)
	eachSource(t, func(name string, file *ast.File) {
		from := all.of(t, path.Dir(name))
		for _, spec := range file.Imports {
			imported, _ := strconv.Unquote(spec.Path.Value)
			if pkg, ours := strings.CutPrefix(imported, "meterline/"); ours {
				if to := all.of(t, pkg); to.depth < from.depth {
					t.Errorf("%s imports %s, which is above it in docs/internals/architecture.md", name, pkg)
				} else if from.deterministic && !to.deterministic {
					t.Errorf("%s imports %s, which is not deterministic", name, pkg)
				}
			}
		}
	})
}

// Map order cannot be seen from here. The simulator finds it, by running a seed twice.
func TestDeterministicPackagesTakeNothingFromOutside(t *testing.T) {
	clocks := []string{"Now", "Since", "Until", "Sleep", "After", "AfterFunc", "Tick", "NewTimer", "NewTicker"}
	seeded := []string{"Rand", "Source", "New", "NewPCG", "NewChaCha8"}
	all := readLayers(t)
	eachSource(t, func(name string, file *ast.File) {
		if !all.of(t, path.Dir(name)).deterministic {
			return
		}
		ast.Inspect(file, func(n ast.Node) bool {
			switch n := n.(type) {
			case *ast.GoStmt:
				t.Errorf("%s starts a goroutine", name)
			case *ast.SelectorExpr:
				pkg, ok := n.X.(*ast.Ident)
				if used := n.Sel.Name; ok && (pkg.Name == "net" || pkg.Name == "time" && slices.Contains(clocks, used) || pkg.Name == "rand" && !slices.Contains(seeded, used)) {
					t.Errorf("%s uses %s.%s", name, pkg.Name, used)
				}
			}
			return true
		})
	})
}

func TestTheArchitecturesPathsNameFunctionsThatExist(t *testing.T) {
	page, err := os.ReadFile("../docs/internals/architecture.md")
	check(t, err)
	steps := regexp.MustCompile("`([\\w/]+\\.go)`: ([`\\w, ]+)").FindAllStringSubmatch(string(page), -1)
	check(t, expect(len(steps) > 0, "docs/internals/architecture.md names no functions"))
	for _, step := range steps {
		file := step[1]
		if !strings.HasPrefix(file, "client/") {
			file = "internal/" + file
		}
		source, err := os.ReadFile("../" + file)
		check(t, err)
		for _, name := range regexp.MustCompile(`\w+`).FindAllString(step[2], -1) {
			if !regexp.MustCompile(`(?m)^func (\([^)]*\) )?` + name + `\(`).Match(source) {
				t.Errorf("docs/internals/architecture.md names %s, which %s lacks", name, file)
			}
		}
	}
}
