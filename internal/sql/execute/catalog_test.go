package execute

import (
	"context"
	"fmt"
	"iter"
	"testing"
	"time"

	"meterline/internal/caller/route"
	"meterline/internal/lab/knownbug"
	"meterline/internal/points/attribute"
	"meterline/internal/sql/analyze"
	"meterline/internal/sql/budget"
	"meterline/internal/sql/catalog"
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/syntax"
	"meterline/internal/sql/value"
)

// oneAttribute is a cluster whose meters have a phase, unless that range is down.
type oneAttribute struct{ down bool }

func (a oneAttribute) AttributeColumns(context.Context) ([]string, error) {
	if a.down {
		return nil, route.ErrUnavailable
	}
	return []string{"phase"}, nil
}

func (oneAttribute) SelectAttributes(context.Context, attribute.Selection) iter.Seq2[attribute.Period, error] {
	return nil
}

func (a oneAttribute) countRows(t *testing.T, text string) (count int, err error) {
	env := &value.Env{Budget: budget.New(t.Context()), Zone: time.UTC, Objects: catalog.Objects{}}
	r := &Run{Context: t.Context(), Env: env, Engine: Engine{Attributes: a}}
	if failure := sqlerr.Try(func() {
		q, _ := analyze.Select(syntax.Parse(t.Context(), env.Budget, text)[0].Node, nil, env)
		for b := range r.Batches(q) {
			count += b.Len
		}
	}); failure != nil {
		return 0, failure
	}
	return count, nil
}

func TestOnlyALookUpThatMayShowMetersNeedsTheAttributes(t *testing.T) {
	const attributes, columns = "select a.attname from pg_attribute a where ", "select * from information_schema.columns where "
	const ofJDBC = `select * from (select a.attname, row_number() over (partition by a.attrelid order by a.attnum) from pg_namespace n
		join pg_class c on c.relnamespace = n.oid join pg_attribute a on a.attrelid = c.oid join pg_type t on a.atttypid = t.oid
		left join pg_attrdef def on a.attrelid = def.adrelid and a.attnum = def.adnum
		where a.attnum > 0 and n.nspname like 'public' and c.relname like '%s') c where attname like '%%'`
	const ofSQLAlchemy = `select a.attname from pg_class c left join pg_attribute a on c.oid = a.attrelid and a.attnum > 0 and not a.attisdropped
		left join pg_description d on d.objoid = a.attrelid and d.objsubid = a.attnum join pg_namespace n on n.oid = c.relnamespace
		where pg_table_is_visible(c.oid) and n.nspname != 'pg_catalog' and c.relname in ('%s') order by c.relname, a.attnum`
	for _, c := range []struct {
		text  string
		rows  int
		needs bool
	}{
		{attributes + "a.attrelid = '16384' and a.attnum > 0 and not a.attisdropped order by a.attnum", 5, false},
		{attributes + "'latest'::regclass = attrelid", 5, false},
		{columns + "table_schema = 'public' and table_name = 'readings'", 5, false},
		{"select relnatts from pg_class where relname = 'readings'", 1, false},
		{"select relname from pg_class where relname = 'meters'", 1, false},
		{"select a.attname from pg_class c join pg_attribute a on a.attrelid = c.oid where c.relname = 'readings'", 5, false},
		{"select a.attname from pg_attribute a, pg_class c where a.attrelid = c.oid and c.relname in ('readings', 'latest')", 10, false},
		{fmt.Sprintf(ofJDBC, "read%"), 5, false},
		{fmt.Sprintf(ofSQLAlchemy, "readings"), 5, false},
		{fmt.Sprintf(ofJDBC, "%e%s"), 10, true},
		{fmt.Sprintf(ofSQLAlchemy, "meters"), 5, true},
		{"select * from pg_attribute a left join (select oid from pg_class where relname = 'readings') c on a.attrelid = c.oid where attname = 'phase'", 1, true},
		{"select * from pg_attribute a join pg_class c on a.attnum = length(c.relname) - 3 where c.relname = 'readings' and attname = 'phase'", 1, true},
		{attributes + "attrelid = 'meters'::regclass", 5, true},
		{attributes + "attrelid = 16384 or attname = 'phase'", 6, true},
		{columns + "table_name = 'meters'", 5, true},
		{columns + "table_schema = 'public' and table_name <> 'readings'", 10, true},
		{"select * from (select column_name table_name from information_schema.columns) c where table_name = 'phase'", 1, true},
		{"select * from pg_class c where exists (select from pg_attribute where c.oid = 16384 and c.relname = 'readings' and attname = 'phase')", 1, true},
		{"select * from pg_class c where exists (select from pg_roles where c.relispartition = false and c.relname = 'meters')", 1, true},
		{"select * from pg_class c where (select count(*) from pg_attribute where attrelid = c.oid and attname = 'phase') = 1", 1, true},
	} {
		if rows, err := (oneAttribute{}).countRows(t, c.text); rows != c.rows || err != nil {
			t.Errorf("%s has %d rows, want %d: %v", c.text, rows, c.rows, err)
		}
		if rows, err := (oneAttribute{down: true}).countRows(t, c.text); (err != nil) != c.needs || err == nil && rows != c.rows {
			t.Errorf("without the attributes' range, %s has %d rows: %v", c.text, rows, err)
		}
	}
}

func TestKnownBugADBCNeedsTheAttributesToConnect(t *testing.T) {
	const text = "select attrelid, attname, atttypid from pg_catalog.pg_attribute order by attrelid, attnum"
	if _, err := (oneAttribute{}).countRows(t, text); err != nil {
		t.Fatal(err)
	}
	_, err := oneAttribute{down: true}.countRows(t, text)
	knownbug.Shows(t, err)
}
