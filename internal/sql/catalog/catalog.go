// Package catalog lists the tables, and describes them in as much of PostgreSQL's catalogue as clients look into.
package catalog

import (
	_ "embed" // the list of tables
	"slices"
	"strconv"
	"strings"
	"sync"

	"meterline/internal/sql/syntax"
	"meterline/internal/sql/value"
)

// What the server says of itself. Clients choose their look-ups by the version.
const (
	Version       = "15.0 (Meterline)"
	VersionNumber = "150000"
	Database      = "meterline"
	Owner         = "meterline"
)

// Table is a table of the catalogue with its rows, or one of the cluster's.
type Table struct {
	Schema, Name string
	Columns      []value.Column
	Rows         [][]value.Value
	id           int64
	defaults     []value.Value
}

// InCluster reports whether the table's rows come from the keepers.
func (t *Table) InCluster() bool { return t.Schema == "public" }

func (t *Table) visible() bool { return t.Schema != "information_schema" }

// Tables is a whole catalogue.
type Tables []*Table

//go:embed tables.txt
var listing string

// all is the catalogue of a cluster whose meters have no attributes.
var all = sync.OnceValue(func() Tables { return With(nil) })

// With returns the catalogue, given the names of the attributes.
func With(attributes []string) (list Tables) {
	for line := range strings.Lines(listing) {
		if line[0] != '#' {
			list = append(list, readTable(strings.Fields(line)))
		}
	}
	meters := list.Find("public", "meters")
	meters.Columns = append(meters.Columns, textColumns(attributes)...)
	list.describe()
	return list
}

func textColumns(names []string) (columns []value.Column) {
	for _, name := range names {
		columns = append(columns, value.Column{Name: name, Type: value.Text})
	}
	return columns
}

// MetersColumns returns those of the table meters, given the names of the attributes.
func MetersColumns(attributes []string) []value.Column {
	return slices.Concat(Find("public", "meters").Columns, textColumns(attributes))
}

// TellsOfAttributes reports whether some columns of the table depend on the attributes' names.
// The rest of the catalogue needs no range, so a client can list the tables whatever is down.
func (t *Table) TellsOfAttributes(used func(column int) bool) bool {
	count := slices.IndexFunc(t.Columns, func(c value.Column) bool { return c.Name == "relnatts" })
	return t.Name == "pg_attribute" || t.Name == "columns" || count >= 0 && used(count)
}

// IsOfAnotherTable reports whether a row with some value in a column is sure to describe a table other than meters.
func (t *Table) IsOfAnotherTable(column int, v value.Value) bool {
	switch meters := Find("public", "meters"); t.Columns[column].Name {
	case "attrelid", "oid":
		return v.Int != meters.id
	case "table_name", "relname":
		return v.Text != meters.Name
	}
	return false
}

func readTable(words []string) *Table {
	t := &Table{id: value.OID.Parse(words[1], nil).Int}
	t.Schema, t.Name, _ = strings.Cut(words[0], ".")
	var kind value.Type
	for _, word := range words[2:] {
		if word[0] == ':' {
			name, isArray := strings.CutSuffix(word[1:], "[]")
			if kind, _ = value.Named(name); isArray {
				kind = kind.Array()
			}
			continue
		}
		name, text, given := strings.Cut(word, "=")
		usual := value.Null
		if given {
			usual = kind.Parse(text, nil)
		}
		t.Columns, t.defaults = append(t.Columns, value.Column{Name: name, Type: kind}), append(t.defaults, usual)
	}
	return t
}

// Find returns a table, or nil. The schema may be empty.
func (list Tables) Find(schema, name string) *Table {
	for _, t := range list {
		if t.Name == name && (t.Schema == schema || schema == "" && t.visible()) {
			return t
		}
	}
	return nil
}

// Find is Tables.Find, with no attributes.
func Find(schema, name string) *Table { return all().Find(schema, name) }

// Visible reports whether a table can be named without its schema.
func Visible(id int64) bool {
	return slices.ContainsFunc(all(), func(t *Table) bool { return t.id == id && t.visible() })
}

// Objects implements value.Objects.
type Objects struct{}

// Find implements value.Objects.
func (Objects) Find(kind value.Type, text string) (id int64, ok bool) {
	parts := append([]string{""}, syntax.SplitName(text)...)
	schema, name := parts[len(parts)-2], parts[len(parts)-1]
	switch kind {
	case value.RegClass:
		if t := Find(schema, name); t != nil {
			id = t.id
		}
	case value.RegType:
		t, ok := value.Named(name)
		if !ok {
			t, ok = value.Named(strings.ToLower(text))
		}
		return int64(t), ok
	case value.RegNamespace:
		id = schemaID(name)
	case value.RegProc:
		id = routine(name).Int
	}
	return id, id != 0
}

// NameOf implements value.Objects.
func (Objects) NameOf(kind value.Type, id int64) string {
	if kind == value.RegType && value.Type(id).Known() {
		return value.Type(id).String()
	}
	for _, t := range all() {
		switch {
		case kind == value.RegNamespace && schemaID(t.Schema) == id:
			return t.Schema
		case kind == value.RegClass && t.id == id && t.visible():
			return t.Name
		case kind == value.RegClass && t.id == id:
			return t.Schema + "." + t.Name
		}
	}
	return strconv.FormatInt(id, 10)
}
