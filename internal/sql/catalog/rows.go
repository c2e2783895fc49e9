package catalog

import (
	"hash/crc32"
	"slices"
	"strings"

	"meterline/internal/sql/value"
)

const defaultCollation = 100

func schemaID(name string) int64 {
	return map[string]int64{"pg_catalog": 11, "public": 2200, "information_schema": 13100}[name]
}

// routine names one of a type's functions. Clients go by the name, and want only some id that is not zero.
func routine(name string) value.Value {
	return value.Value{Int: int64(crc32.ChecksumIEEE([]byte(name))>>1 | 1), Text: name}
}

// add appends a row, given the names of some of its columns and their values.
func (list Tables) add(table, columns string, values ...value.Value) {
	t := list[slices.IndexFunc(list, func(t *Table) bool { return t.Name == table })]
	row := slices.Clone(t.defaults)
	for i, name := range strings.Fields(columns) {
		row[slices.IndexFunc(t.Columns, func(c value.Column) bool { return c.Name == name })] = values[i]
	}
	t.Rows = append(t.Rows, row)
}

func collation(t value.Type) value.Value {
	if t.Element().Category() == value.Strings && t.Element() != value.Char {
		return value.OfInt(defaultCollation)
	}
	return value.OfInt(0)
}

// describe fills in the catalogue.
func (list Tables) describe() {
	text, database := value.OfText, value.OfText(Database)
	list.add("pg_database", "oid datname", value.OfInt(16383), database)
	list.add("pg_roles", "rolname", text(Owner))
	list.add("pg_collation", "oid collname", value.OfInt(defaultCollation), text("default"))
	for _, schema := range []string{"pg_catalog", "public", "information_schema"} {
		list.add("pg_namespace", "oid nspname", value.OfInt(schemaID(schema)), text(schema))
		list.add("schemata", "catalog_name schema_name schema_owner", database, text(schema), text(Owner))
	}
	typeNames := map[value.Type]string{}
	addType := func(t value.Type, name, routines, link string, other value.Type) {
		typeNames[t] = name
		list.add("pg_type", "oid typname typlen typcategory typcollation typinput typoutput typreceive typsend "+link,
			value.OfInt(t), text(name), value.OfInt(t.Size()), text(string(t.Category())), collation(t),
			routine(routines+"in"), routine(routines+"out"), routine(routines+"recv"), routine(routines+"send"), value.OfInt(other))
	}
	for _, s := range value.Scalars {
		routines := s.Name
		if s.Category == value.Times || s.Category == value.Spans || s.Type == value.Numeric {
			routines += "_"
		}
		addType(s.Type, s.Name, routines, "typarray", s.Array)
		addType(s.Array, "_"+s.Name, "array_", "typelem", s.Type)
	}
	for _, t := range list {
		id, schema, name := value.OfInt(t.id), text(t.Schema), text(t.Name)
		list.add("pg_class", "oid relname relnamespace relnatts", id, name, value.OfInt(schemaID(t.Schema)), value.OfInt(len(t.Columns)))
		list.add("tables", "table_catalog table_schema table_name table_type", database, schema, name, text("BASE TABLE"))
		for i, c := range t.Columns {
			list.add("pg_attribute", "attrelid attname atttypid attlen attnum attcollation",
				id, text(c.Name), value.OfInt(c.Type), value.OfInt(c.Type.Size()), value.OfInt(i+1), collation(c.Type))
			list.add("columns", "table_catalog table_schema table_name column_name ordinal_position data_type udt_name",
				database, schema, name, text(c.Name), value.OfInt(i+1), text(c.Type.String()), text(typeNames[c.Type]))
		}
	}
}
