// Command msgp is what `go tool msgp` runs: the generator of github.com/tinylib/msgp, taught about format.Field.
//
// The library's methods go to a twin of each struct that has such fields, and leave those out. The struct's own call the twin's.
package main

import (
	"bytes"
	"cmp"
	"errors"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/template"

	"github.com/tinylib/msgp/gen"
	"github.com/tinylib/msgp/parse"
	"github.com/tinylib/msgp/printer"
	"golang.org/x/tools/imports"
)

func main() {
	file := flag.String("file", os.Getenv("GOFILE"), "the file or folder to read")
	out := flag.String("o", "", "the file to write (default: beside the one read, ending in _gen.go)")
	unexported := flag.Bool("unexported", false, "take unexported types and fields too")
	streams, tests := flag.Bool("io", false, "must be false"), flag.Bool("tests", false, "must be false")
	if flag.Parse(); *streams || *tests {
		log.Fatal("only MarshalMsg, UnmarshalMsg and Msgsize are generated")
	}
	if err := generate(*file, cmp.Or(*out, strings.TrimSuffix(*file, ".go")+"_gen.go"), *unexported); err != nil {
		log.Fatal(err)
	}
}

func generate(file, out string, unexported bool) error {
	types, err := read(file, unexported)
	if err != nil {
		return err
	}
	var methods bytes.Buffer
	for _, name := range slices.Sorted(maps.Keys(types.Identities)) {
		if fields := makeTwin(types, name); len(fields) > 0 {
			err = errors.Join(err, extended.Execute(&methods, map[string]any{"Name": name, "Twin": twinOf(name), "Fields": fields}))
		}
	}
	if err = errors.Join(err, printer.PrintFile(out, types, gen.Marshal|gen.Unmarshal|gen.Size)); err != nil || methods.Len() == 0 {
		return err
	}
	source, err := os.ReadFile(out)
	if err != nil {
		return err
	}
	source = bytes.Replace(source, []byte("import ("), []byte(fmt.Sprintf("import (\n%q", "meterline/internal/base/format")), 1)
	if source, err = imports.Process(out, append(source, methods.Bytes()...), nil); err != nil {
		return err
	}
	return os.WriteFile(out, source, 0o600)
}

// read leaves out a folder's tests, which the library would take for a second package.
func read(file string, unexported bool) (*parse.FileSet, error) {
	sources, _ := filepath.Glob(filepath.Join(file, "*.go"))
	if sources == nil {
		return parse.File(file, unexported, nil)
	}
	dir, err := os.MkdirTemp("", "msgp")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	for _, source := range sources {
		if strings.HasSuffix(source, "_test.go") || strings.HasSuffix(source, "_gen.go") {
			continue
		}
		target, err := filepath.Abs(source)
		if err = errors.Join(err, os.Symlink(target, filepath.Join(dir, filepath.Base(source)))); err != nil {
			return nil, err
		}
	}
	return parse.File(dir, unexported, nil)
}

func twinOf(name string) string { return "plain" + name }

// makeTwin puts a struct's twin in its place if it needs one, and returns the fields that the twin leaves out.
func makeTwin(types *parse.FileSet, name string) (added []string) {
	twin, isStruct := types.Identities[name].Copy().(*gen.Struct)
	if !isStruct {
		return nil
	}
	since := map[string]int{}
	twin.Fields = slices.DeleteFunc(twin.Fields, func(field gen.StructField) bool {
		var version int
		_, err := fmt.Sscanf(field.FieldElem.TypeName(), "format.Field[format.V%d", &version)
		if err == nil {
			added, since[field.FieldName] = append(added, field.FieldName), version
		}
		return err == nil
	})
	// A field is stored by its position here, so a later version's must not move an earlier one's.
	slices.SortStableFunc(added, func(a, b string) int { return since[a] - since[b] })
	if len(added) > 0 {
		twin.Alias(twinOf(name))
		delete(types.Identities, name)
		types.Identities[twinOf(name)] = twin
		for _, user := range types.Identities {
			callInstead(&user, name)
		}
	}
	return added
}

// callInstead undoes the library's inlining of a small struct.
func callInstead(elem *gen.Elem, name string) {
	if (*elem).TypeName() == name {
		*elem = gen.Ident(name)
	}
	switch e := (*elem).(type) {
	case *gen.Struct:
		for i := range e.Fields {
			callInstead(&e.Fields[i].FieldElem, name)
		}
	case *gen.Slice:
		callInstead(&e.Els, name)
	case *gen.Array:
		callInstead(&e.Els, name)
	case *gen.Map:
		callInstead(&e.Value, name)
	case *gen.Ptr:
		callInstead(&e.Value, name)
	}
}

var extended = template.Must(template.New("").Parse(`
{{define "parts"}}(*{{.Twin}})(z){{range .Fields}}, format.SlotOf(&z.{{.}}){{end}}{{end}}
type {{.Twin}} {{.Name}}

// MarshalMsg implements msgp.Marshaler
func (z *{{.Name}}) MarshalMsg(b []byte) ([]byte, error) {
	if {{range $i, $field := .Fields}}{{if $i}} && {{end}}z.{{$field}}.IsZero(){{end}} {
		return (*{{.Twin}})(z).MarshalMsg(b)
	}
	return format.AppendExtended(b, {{template "parts" .}})
}

// UnmarshalMsg implements msgp.Unmarshaler
func (z *{{.Name}}) UnmarshalMsg(b []byte) ([]byte, error) {
	var unset {{.Name}}
	{{range .Fields}}z.{{.}} = unset.{{.}}
	{{end}}if !format.IsExtended(b) {
		return (*{{.Twin}})(z).UnmarshalMsg(b)
	}
	return format.ReadExtended(b, {{template "parts" .}})
}

// Msgsize returns an upper bound estimate of the number of bytes occupied by the serialized message
func (z *{{.Name}}) Msgsize() int { return format.SizeExtended({{template "parts" .}}) }
`))
