package tests

import (
	"errors"
	"fmt"
	"go/ast"
	"io/fs"
	"maps"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"meterline/internal/points/declared"
)

// The matrix holds every kind of data against every mechanism, since a mechanism easily forgets a kind.
// A mechanism's scenario takes every kind, but for those with a written reason. One with no scenario names a test or a reason for each.

// mechanism is a column of the matrix.
type mechanism struct {
	name string
	// scenario, if any, gets a cluster in which all kinds are seeded.
	scenario func(trial)
	// tests show more of some kinds than the scenario can. excused says why it does not apply to others.
	tests   map[string][]string
	excused map[string]string
}

// trial is some kinds in one cluster.
type trial struct {
	*cluster
	kinds []kind
	// gateway answers SQL, and starts when it is first needed.
	gateway func() *node
}

func newTrial(c *cluster, kinds []kind) trial {
	return trial{c, kinds, sync.OnceValue(func() *node { return c.startGateway(c.nodes[0]) })}
}

func TestEveryKindOfDataMeetsEveryMechanism(t *testing.T) {
	t.Parallel()
	for _, m := range mechanisms {
		if m.scenario == nil {
			continue
		}
		t.Run(m.name, func(t *testing.T) {
			all := newTrial(startCluster(t, setup{}), kinds)
			all.giveBackground()
			all.give(seeded)
			m.scenario(all.only(func(k kind) bool { return m.excused[k.name] == "" }))
		})
	}
}

func (tr trial) of(kinds ...kind) trial {
	tr.kinds = kinds
	return tr
}

func (tr trial) only(wanted func(kind) bool) trial {
	return tr.of(slices.DeleteFunc(slices.Clone(tr.kinds), func(k kind) bool { return !wanted(k) })...)
}

// divide returns the kinds with some names, and the others.
func (tr trial) divide(names ...string) (named, others trial) {
	return tr.only(func(k kind) bool { return slices.Contains(names, k.name) }), tr.only(func(k kind) bool { return !slices.Contains(names, k.name) })
}

func (tr trial) ofMeters() trial { return tr.only(func(k kind) bool { return k.meter != "" }) }
func (tr trial) settings() trial { return tr.only(func(k kind) bool { return k.meter == "" }) }

func (tr trial) giveBackground() {
	tr.t.Helper()
	for _, give := range background {
		check(tr.t, give(tr.cluster).is(0))
	}
}

func (tr trial) give(s state) {
	tr.t.Helper()
	for _, k := range tr.kinds {
		if err := k.give[s](tr.cluster).is(0); err != nil {
			tr.t.Fatalf("giving %s of %s: %v", s, k.name, err)
		}
	}
}

// judge asks every reader. With doubts, an error or a mark will do too, and it counts those.
func (tr trial) judge(want state, doubts bool) (doubted int, err error) {
	for _, k := range tr.kinds {
		for _, r := range k.readers {
			text, succeeded := r.ask(tr)
			switch sure := succeeded && !matches(r.mark, text); {
			case !sure && doubts:
				doubted++
			case !sure || r.stateIn(text) != want:
				err = errors.Join(err, fmt.Errorf("%s by %s: %q does not show %s for sure: %.400s", k.name, r.door, r.question, want, text))
			}
		}
	}
	return doubted, err
}

func (tr trial) shows(want state) error {
	_, err := tr.judge(want, false)
	return err
}

// want requires that every reader shows a state, with no mark.
func (tr trial) want(s state) {
	tr.t.Helper()
	check(tr.t, tr.shows(s))
}

// wantOrDoubt is the rule for whatever may lack data: the truth, an error or a mark.
func (tr trial) wantOrDoubt(s state) {
	tr.t.Helper()
	doubted, err := tr.judge(s, true)
	check(tr.t, errors.Join(err, expect(doubted > 0, "the scenario has put nothing in doubt")))
}

func TestTheMatrixHasNoEmptyCell(t *testing.T) {
	tests, isKind := testNames(t), func(name string) bool {
		return slices.ContainsFunc(kinds, func(k kind) bool { return k.name == name })
	}
	for _, m := range mechanisms {
		for _, k := range kinds {
			if m.scenario == nil && len(m.tests[k.name]) == 0 && m.excused[k.name] == "" {
				t.Errorf("%q has neither a test nor a reason for %s", m.name, k.name)
			}
			for _, name := range m.tests[k.name] {
				if !tests[name] {
					t.Errorf("%q names %s for %s, and there is no such test", m.name, name, k.name)
				}
			}
		}
		for _, name := range slices.AppendSeq(slices.Collect(maps.Keys(m.tests)), maps.Keys(m.excused)) {
			if !isKind(name) {
				t.Errorf("%q has a cell for %s, which is no kind", m.name, name)
			}
		}
	}
	for _, k := range kinds {
		for _, d := range doors {
			if slices.ContainsFunc(k.readers, func(r reader) bool { return r.door == d }) == (k.lacks[d] != "") {
				t.Errorf("%s needs either a reader by %s or a reason", k.name, d)
			}
		}
	}
}

func TestTheMatrixHasAllThatAClusterStores(t *testing.T) {
	stores, claimed := storesOfTheProduct(t), slices.Collect(maps.Keys(bookkeeping))
	for _, k := range kinds {
		claimed = append(claimed, k.stores...)
	}
	for _, name := range stores {
		if !slices.Contains(claimed, name) {
			t.Errorf("%s belongs to no kind in matrix_kinds_test.go", name)
		}
	}
	for _, name := range claimed {
		if !slices.Contains(stores, name) {
			t.Errorf("the matrix has %s, and the product does not", name)
		}
	}
}

// storesOfTheProduct returns the key spaces, the fields of a declaration, and the settings' names. Each of those is a constant that ends in Setting.
func storesOfTheProduct(t *testing.T) (stores []string) {
	for field := range reflect.TypeFor[declared.Change]().Fields() {
		stores = append(stores, "Change."+field.Name)
	}
	eachSource(t, func(path string, file *ast.File) {
		for node := range ast.Preorder(file) {
			switch n := node.(type) {
			case *ast.ValueSpec:
				for i, name := range n.Names {
					if strings.HasPrefix(path, "internal/points/keys/") && matches(`^Space[A-Z]`, name.Name) {
						stores = append(stores, name.Name)
					} else if i < len(n.Values) && strings.HasSuffix(name.Name, "Setting") && literal(n.Values[i]) != "" {
						stores = append(stores, literal(n.Values[i]))
					}
				}
			case *ast.CallExpr:
				if method, ok := n.Fun.(*ast.SelectorExpr); ok && matches(`^(Marked)?Setting$`, method.Sel.Name) && !strings.HasPrefix(path, "internal/sql/") &&
					len(n.Args) == 1 && !matches(`(^name|Setting)$`, lastName(n.Args[0])) {
					t.Errorf("%s opens a setting by other than a constant that ends in Setting", path)
				}
			}
		}
	})
	return stores
}

func literal(e ast.Expr) (text string) {
	if lit, ok := e.(*ast.BasicLit); ok {
		text, _ = strconv.Unquote(lit.Value) // a number gives none
	}
	return text
}

func lastName(e ast.Expr) string {
	switch e := e.(type) {
	case *ast.Ident:
		return e.Name
	case *ast.SelectorExpr:
		return e.Sel.Name
	}
	return ""
}

func testNames(t *testing.T) map[string]bool {
	names, root, declaration := map[string]bool{}, os.DirFS(".."), regexp.MustCompile(`(?m)^func (Test\w+)\(`)
	for _, folder := range []string{"client", "internal", "tests"} {
		check(t, fs.WalkDir(root, folder, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, "_test.go") {
				return err
			}
			source, err := fs.ReadFile(root, path)
			for _, match := range declaration.FindAllSubmatch(source, -1) {
				names[string(match[1])] = true
			}
			return err
		}))
	}
	return names
}
