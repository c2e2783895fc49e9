package formats

import (
	"cmp"
	"errors"
	"fmt"
	"go/ast"
	"go/types"
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/tools/go/packages"

	"meterline/internal/base/format"
)

// The listing has a line for each type that is stored or sent, for each of its fields, and for each of its constants.
// Its roots are the types with generated methods, those that pass through JSON, and the numbers in the formats that are written by hand.

var (
	// searched are the packages below the public interfaces. What HTTP and the commands give is no concern of nodes.
	searched = []string{"base/...", "caller/...", "cluster/...", "node/...", "points/...", "storage/...", "wire/..."}
	// byHand are those whose enumerations are in such formats.
	byHand = []string{"batch", "block", "chunk", "keys", "segment", "transport", "wal"}

	formatNumber = regexp.MustCompile(`^(\w+V|v)ersion\d*$`)
	sinceComment = regexp.MustCompile(`Since version (\d+)\.`)
)

const fieldType = "meterline/internal/base/format.Field"

// line is one fact about its subject, which is a type or a package. since is zero unless a gate or a comment gives it.
type line struct {
	subject, text string
	since         format.Version
}

func (l line) String() string { return l.subject + ": " + l.text }

type listing struct {
	lines []line
	// arrays are the structs that MessagePack gives by position.
	arrays map[string]bool
	listed map[*types.TypeName]bool
	inJSON map[types.Type]bool
	misuse error
}

func list(overlay map[string][]byte) (*listing, error) {
	var patterns []string
	for _, pattern := range searched {
		patterns = append(patterns, "meterline/internal/"+pattern)
	}
	loaded, err := packages.Load(&packages.Config{Mode: packages.LoadSyntax, Overlay: overlay}, patterns...)
	l := &listing{arrays: map[string]bool{}, listed: map[*types.TypeName]bool{}, inJSON: map[types.Type]bool{}}
	for _, p := range loaded {
		for _, problem := range p.Errors {
			err = errors.Join(err, problem)
		}
		l.noteDirectives(p)
	}
	if err != nil {
		return nil, err
	}
	for _, p := range loaded {
		l.addRoots(p)
	}
	for _, p := range loaded {
		l.addConstants(p)
	}
	slices.SortStableFunc(l.lines, func(a, b line) int { return cmp.Compare(a.subject, b.subject) })
	return l, l.misuse
}

func (l *listing) noteDirectives(p *packages.Package) {
	for _, file := range p.Syntax {
		for _, group := range file.Comments {
			for _, comment := range group.List {
				if words := strings.Fields(comment.Text); words[0] == "//msgp:tuple" || words[0] == "//msgp:vartuple" {
					for _, name := range words[1:] {
						l.arrays[p.Name+"."+name] = true
					}
				}
			}
		}
	}
}

func (l *listing) addRoots(p *packages.Package) {
	var own []types.Type
	for _, name := range p.Types.Scope().Names() {
		if t, ok := p.Types.Scope().Lookup(name).(*types.TypeName); ok && !t.IsAlias() && !strings.HasPrefix(name, "plain") && p.Name != "format" {
			own = append(own, t.Type())
		}
	}
	for _, t := range own {
		basic, _ := t.Underlying().(*types.Basic)
		if hasMethod(t, "UnmarshalMsg") || slices.Contains(byHand, p.Name) && basic != nil && basic.Kind() == types.Uint8 {
			l.add(t, false)
		}
	}
	for _, file := range p.Syntax {
		for node := range ast.Preorder(file) {
			t := passedToJSON(p, node)
			if t == nil {
				continue
			}
			l.add(t, true)
			if wanted, ok := t.Underlying().(*types.Interface); ok && !wanted.Empty() {
				for _, candidate := range own {
					if types.Implements(types.NewPointer(candidate), wanted) {
						l.add(candidate, true)
					}
				}
			}
		}
	}
}

func hasMethod(t types.Type, name string) bool {
	named, ok := t.(*types.Named)
	return ok && slices.ContainsFunc(slices.Collect(named.Methods()), func(m *types.Func) bool { return m.Name() == name })
}

func passedToJSON(p *packages.Package, node ast.Node) types.Type {
	if call, ok := node.(*ast.CallExpr); ok {
		if at, ok := map[string]int{"json.Marshal": 0, "json.MarshalIndent": 0, "json.Unmarshal": 1}[types.ExprString(call.Fun)]; ok {
			return p.TypesInfo.TypeOf(call.Args[at])
		}
	}
	return nil
}

func nameOf(t types.Type) string {
	return types.TypeString(t, func(p *types.Package) string { return p.Name() })
}

func (l *listing) add(t types.Type, inJSON bool) {
	switch t := types.Unalias(t).(type) {
	case *types.Map:
		l.add(t.Key(), inJSON)
		l.add(t.Elem(), inJSON)
	case interface{ Elem() types.Type }:
		l.add(t.Elem(), inJSON)
	case *types.Named:
		if p := t.Obj().Pkg(); p != nil && strings.HasPrefix(p.Path(), "meterline/") && !types.IsInterface(t) {
			l.addNamed(t, inJSON)
		}
	}
}

func (l *listing) addNamed(t *types.Named, inJSON bool) {
	isNew := !l.listed[t.Obj()]
	if !isNew && (!inJSON || l.inJSON[t]) {
		return
	}
	l.listed[t.Obj()], l.inJSON[t] = true, inJSON
	name := nameOf(t)
	say := func(text string, since format.Version) {
		if isNew {
			l.lines = append(l.lines, line{name, text, since})
		}
	}
	fields, isStruct := t.Underlying().(*types.Struct)
	if !isStruct {
		say(nameOf(t.Underlying()), 0)
		l.add(t.Underlying(), inJSON)
		return
	}
	say(map[bool]string{true: "by position", false: "by name"}[l.arrays[name]], 0)
	for i := range fields.NumFields() {
		field, tag := fields.Field(i), reflect.StructTag(fields.Tag(i))
		if !field.Exported() || tag.Get("msg") == "-" || tag.Get("json") == "-" {
			continue
		}
		held, since := ungated(field.Type())
		if version, tagged := tag.Lookup("since"); tagged && inJSON {
			since = number(version)
		}
		if since != 0 && inJSON && !strings.Contains(tag.Get("json"), "omitzero") {
			l.misuse = errors.Join(l.misuse, fmt.Errorf("%s.%s needs the tag omitzero", name, field.Name()))
		}
		say(strings.TrimSpace(fmt.Sprint(field.Name(), " ", nameOf(field.Type()), " ", strings.Replace(string(tag), `msg:",zerocopy"`, "", 1))), since)
		l.add(held, inJSON)
	}
}

// ungated returns what a format.Field holds and its version, or any other type and zero.
func ungated(t types.Type) (types.Type, format.Version) {
	if named, ok := t.(*types.Named); ok && named.TypeArgs().Len() == 2 && named.Obj().Pkg().Path()+"."+named.Obj().Name() == fieldType {
		return named.TypeArgs().At(1), number(strings.TrimPrefix(nameOf(named.TypeArgs().At(0)), "format.V"))
	}
	return t, 0
}

func number(digits string) format.Version {
	n, _ := strconv.Atoi(digits) // zero is no gate
	return format.Version(n)
}

func (l *listing) addConstants(p *packages.Package) {
	for _, file := range p.Syntax {
		for node := range ast.Preorder(file) {
			spec, ok := node.(*ast.ValueSpec)
			for i := 0; ok && i < len(spec.Names); i++ {
				if c, ok := p.TypesInfo.Defs[spec.Names[i]].(*types.Const); ok && c.Parent() == p.Types.Scope() {
					l.addConstant(c, spec.Doc.Text()+spec.Comment.Text())
				}
			}
		}
	}
}

func (l *listing) addConstant(c *types.Const, comments string) {
	subject := nameOf(c.Type())
	switch named, _ := c.Type().(*types.Named); {
	case c.Pkg().Name() == "format" || strings.HasPrefix(c.Name(), "endOf"):
		return
	case formatNumber.MatchString(c.Name()) && subject == "untyped int" && c.Pkg().Name() != "vfs":
		subject = c.Pkg().Name()
	case subject != "protocol.Method" && (named == nil || !l.listed[named.Obj()]):
		return
	}
	var since format.Version
	if found := sinceComment.FindStringSubmatch(comments); found != nil {
		since = number(found[1])
	}
	l.lines = append(l.lines, line{subject, c.Name() + " = " + c.Val().ExactString(), since})
}

// at returns the lines that a version has, by subject.
func (l *listing) at(v format.Version) record {
	subjects := record{}
	for _, each := range l.lines {
		if each.since <= v {
			subjects[each.subject] = append(subjects[each.subject], each.String())
		}
	}
	return subjects
}

type record map[string][]string

func parse(text string) record {
	r := record{}
	for each := range strings.Lines(text) {
		subject, _, _ := strings.Cut(each, ": ")
		r[subject] = append(r[subject], strings.TrimSpace(each))
	}
	return r
}

func (r record) String() string {
	var text strings.Builder
	for _, subject := range slices.Sorted(maps.Keys(r)) {
		text.WriteString(strings.Join(r[subject], "\n") + "\n")
	}
	return text.String()
}

// changesIn describes each subject of the record that differs in another. A subject that only the other has is out of this one's reach.
func (r record) changesIn(other record) (changes []string) {
	for _, subject := range slices.Sorted(maps.Keys(r)) {
		was, is := r[subject], other[subject]
		if slices.Equal(was, is) {
			continue
		}
		before := len(changes)
		for _, each := range slices.Concat(was, is) {
			if !slices.Contains(is, each) {
				changes = append(changes, "- "+each)
			} else if !slices.Contains(was, each) {
				changes = append(changes, "+ "+each)
			}
		}
		if len(changes) == before {
			changes = append(changes, subject+" has another order")
		}
	}
	return changes
}
