package syntax

import (
	"maps"
	"strings"
	"unicode"
)

// Node is a part of a statement. Kinds and fields have the names of PostgreSQL's parsenodes.h.
// The library's typed tree is not used, since its types would be registered at the start of every node.
// A field that is absent reads as zero.
type Node struct {
	// Kind is empty where the field can hold only one.
	Kind   string
	fields map[string]any
}

// convert turns JSON's objects into Nodes, and its arrays into slices of them.
func convert(decoded any, depth int) any {
	switch decoded := decoded.(type) {
	case []any:
		list := make([]Node, len(decoded))
		for i, item := range decoded {
			list[i], _ = convert(item, depth).(Node)
		}
		return list
	case map[string]any:
		if depth > MaxDepth {
			panic(tooDeep())
		}
		for name, field := range decoded {
			if name[0] <= 'Z' && len(decoded) == 1 {
				node, _ := convert(field, depth).(Node)
				node.Kind = name
				return node
			}
			decoded[name] = convert(field, depth+1)
		}
		return Node{fields: decoded}
	}
	return decoded
}

func field[T any](n Node, name string) T {
	found, _ := n.fields[name].(T)
	return found
}

// Has reports whether a field is set, or true.
func (n Node) Has(name string) bool { return n.fields[name] != nil && n.fields[name] != false }

// Get returns a field that is a node.
func (n Node) Get(name string) Node { return field[Node](n, name) }

// Text returns a field that is a string or an enumeration.
func (n Node) Text(name string) string { return field[string](n, name) }

// Int returns a field that is a number.
func (n Node) Int(name string) int { return int(field[float64](n, name)) }

// List returns a field that is a list.
func (n Node) List(name string) []Node {
	if wrapped := n.Get(name); wrapped.Kind == "List" {
		return wrapped.List("items")
	}
	return field[[]Node](n, name)
}

// Names returns a field that is a list of names. A star is the empty name.
func (n Node) Names(name string) (names []string) {
	for _, item := range n.List(name) {
		names = append(names, item.Text("sval"))
	}
	return names
}

// Name returns the last part of a qualified name.
func (n Node) Name(name string) string {
	if list := n.List(name); len(list) > 0 {
		return list[len(list)-1].Text("sval")
	}
	return ""
}

// Words says in SQL's words what kind of node it is: "ALTER TABLE" for an AlterTableStmt.
func (n Node) Words() string {
	var words []rune
	for _, letter := range strings.NewReplacer("Stmt", "", "Expr", "", "Range", "", "Func", "").Replace(n.Kind) {
		if unicode.IsUpper(letter) && len(words) > 0 {
			words = append(words, ' ')
		}
		words = append(words, unicode.ToUpper(letter))
	}
	return string(words)
}

// objectBytes is about what a small map takes.
const objectBytes = 400

// Bytes estimates the memory of a node and all below it.
func (n Node) Bytes() int {
	bytes := objectBytes
	for _, part := range n.fields {
		switch part := part.(type) {
		case Node:
			bytes += part.Bytes()
		case []Node:
			for _, item := range part {
				bytes += item.Bytes()
			}
		}
	}
	return bytes
}

// Without returns a copy that lacks a field.
func (n Node) Without(name string) Node {
	n.fields = maps.Clone(n.fields)
	delete(n.fields, name)
	return n
}
