package builtin

import (
	"meterline/internal/sql/catalog"
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/value"
)

// addSystem adds what clients call to learn about the server and its catalogue.
func (l library) addSystem() {
	const text, oid, boolean = value.Text, value.OID, value.Bool
	always := func(names string, args types, result value.Type, v value.Value) {
		l.add(names, args, result, func(*value.Env, []value.Value) value.Value { return v })
	}
	always("version", nil, text, value.OfText("PostgreSQL "+catalog.Version))
	always("current_database current_catalog", nil, value.Name, value.OfText(catalog.Database))
	always("current_schema", nil, value.Name, value.OfText("public"))
	always("pg_get_userbyid", types{oid}, value.Name, value.OfText(catalog.Owner))
	always("pg_encoding_to_char", types{value.Int4}, value.Name, value.OfText("UTF8"))
	always("pg_type_is_visible pg_function_is_visible", types{oid}, boolean, value.OfBool(true))
	always("pg_relation_is_publishable", types{value.RegClass}, boolean, value.OfBool(false))
	always("pg_is_in_recovery", nil, boolean, value.OfBool(false))
	l.unary("pg_table_is_visible", oid, boolean, func(id value.Value) value.Value { return value.OfBool(catalog.Visible(id.Int)) })
	l.unary("current_schemas", boolean, value.Name.Array(), func(implicit value.Value) value.Value {
		return textArray([]string{"pg_catalog", "public"}[1-implicit.Int:])
	})
	l.add("current_user session_user current_role user", nil, value.Name, func(env *value.Env, _ []value.Value) value.Value {
		return setting(env, []value.Value{value.OfText("session_authorization")})
	})
	l.add("current_setting", types{text}, text, setting)
	l.add("current_setting", types{text, boolean}, text, setting)
	for _, t := range (types{value.RegClass, value.RegType, value.RegNamespace}) {
		l.add("to_"+t.String(), types{text}, t, func(env *value.Env, v []value.Value) value.Value {
			if id, ok := env.Objects.Find(t, v[0].Text); ok {
				return t.Reference(id, env)
			}
			return value.Null
		})
	}
	l.define("format_type", Func{Args: types{oid, value.Int4}, Result: text, TakesNull: true, Eval: func(_ *value.Env, v []value.Value) value.Value {
		if v[0].Null {
			return value.Null
		} else if v[1].Null {
			return value.OfText(value.Type(v[0].Int).String())
		}
		return value.OfText(value.Type(v[0].Int).Format(value.Modifier(v[1].Int + 1)))
	}})

	// There are no comments, constraints, indexes, sequences or files, and PostgreSQL describes what is absent as NULL.
	always("obj_description", types{oid, value.Name}, text, value.Null)
	always("col_description", types{oid, value.Int4}, text, value.Null)
	always("obj_description pg_get_constraintdef pg_get_indexdef pg_get_statisticsobjdef_columns", types{oid}, text, value.Null)
	always("pg_get_constraintdef", types{oid, boolean}, text, value.Null)
	always("pg_get_indexdef", types{oid, value.Int4, boolean}, text, value.Null)
	always("pg_get_serial_sequence", types{text, text}, text, value.Null)
	always("pg_table_size pg_relation_size pg_total_relation_size", types{value.RegClass}, value.Int8, value.Null)
	l.refuse("pg_size_pretty", types{value.Int8}, text)
	l.refuse("pg_partition_ancestors", types{value.RegClass}, value.RegClass)
	l.refuse("pg_get_expr", types{text, oid}, text)
	l.refuse("pg_get_expr", types{text, oid, boolean}, text)
}

func setting(env *value.Env, v []value.Value) value.Value {
	if text, ok := env.Setting(v[0].Text); ok {
		return value.OfText(text)
	} else if len(v) == 2 && v[1].True() {
		return value.Null
	}
	panic(NoSetting(v[0].Text))
}

// NoSetting returns the error for a setting that is unknown.
func NoSetting(name string) *sqlerr.Error {
	return sqlerr.New(sqlerr.NoObject, `configuration parameter "%.64s" is unrecognized, or not supported`, name)
}
