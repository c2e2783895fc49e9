package suite

import (
	"bytes"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/doc"
	"go/parser"
	"go/token"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
)

// deadlinesMark is the line, in the comment on a test, that puts it in the last stage.
const deadlinesMark = "//stage:deadlines"

type test struct {
	pkg, name string
	// sockets means that the tests of its package serve or start something real.
	sockets bool
	// goroutines means that its file starts some.
	goroutines bool
	// deadlines means that it bears the mark.
	deadlines bool
}

// watchesNoClock means that the test only takes longer when it is kept from the cores.
func (t test) watchesNoClock() bool { return !t.deadlines && !t.sockets }

// withSockets are the imports by which a package's tests are known to use sockets or nodes.
var withSockets = []string{
	"net", "net/http/httptest", "meterline/internal/lab/testport",
	"meterline/internal/app/localcluster", "meterline/internal/lab/check/testbed",
}

// onPipes run on virtual time, though they import net. Among the processes they would take every core from them.
var onPipes = []string{"meterline/internal/lab/sim", "meterline/client"}

// listed is a package, as `go list` describes it.
type listed struct {
	ImportPath, Dir                    string
	Imports, TestImports, XTestImports []string
	TestGoFiles, XTestGoFiles          []string
}

func findTests(patterns []string) (tests []test, err error) {
	if len(patterns) == 0 {
		patterns = []string{"./..."}
	}
	var listing, complaint bytes.Buffer
	list := exec.Command("go", append([]string{"list", "-json"}, patterns...)...)
	list.Stdout, list.Stderr = &listing, &complaint
	if err := list.Run(); err != nil {
		return nil, fmt.Errorf("go list: %w\n%s", err, &complaint)
	}
	for decoder := json.NewDecoder(&listing); decoder.More(); {
		var p listed
		if err := decoder.Decode(&p); err != nil {
			return nil, err
		}
		for _, file := range slices.Concat(p.TestGoFiles, p.XTestGoFiles) {
			found, err := p.testsIn(filepath.Join(p.Dir, file))
			if err != nil {
				return nil, err
			}
			tests = append(tests, found...)
		}
	}
	return tests, nil
}

var (
	testName = regexp.MustCompile(`^(Test|Fuzz)(\P{Ll}|$)`)
	anyMark  = regexp.MustCompile(`^//\s*stage:`)
)

func (p listed) testsIn(path string) (tests []test, err error) {
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, path, nil, parser.ParseComments)
	if err != nil {
		return nil, err
	}
	imports := slices.Concat(p.Imports, p.TestImports, p.XTestImports)
	sockets := !slices.Contains(onPipes, p.ImportPath) && slices.ContainsFunc(imports, func(name string) bool { return slices.Contains(withSockets, name) })
	goroutines := startsGoroutines(file)
	heeded := map[*ast.Comment]bool{}
	for _, declaration := range file.Decls {
		f, ok := declaration.(*ast.FuncDecl)
		if !ok || f.Recv != nil || f.Name.Name == "TestMain" || !testName.MatchString(f.Name.Name) {
			continue
		}
		mark := markIn(f.Doc)
		heeded[mark] = true
		tests = append(tests, test{p.ImportPath, f.Name.Name, sockets, goroutines, mark != nil})
	}
	for _, example := range doc.Examples(file) {
		if example.Output != "" || example.EmptyOutput {
			tests = append(tests, test{p.ImportPath, "Example" + example.Name, sockets, goroutines, false})
		}
	}
	for _, group := range file.Comments {
		for _, line := range group.List {
			if anyMark.MatchString(line.Text) && !heeded[line] {
				return nil, fmt.Errorf("%s: the only mark is %s, just above a test", files.Position(line.Pos()), deadlinesMark)
			}
		}
	}
	return tests, nil
}

func startsGoroutines(file *ast.File) bool {
	for node := range ast.Preorder(file) {
		_, statement := node.(*ast.GoStmt)
		if method, ok := node.(*ast.SelectorExpr); statement || ok && method.Sel.Name == "Go" {
			return true
		}
	}
	return false
}

func markIn(comment *ast.CommentGroup) *ast.Comment {
	if comment != nil {
		for _, line := range comment.List {
			if line.Text == deadlinesMark {
				return line
			}
		}
	}
	return nil
}
