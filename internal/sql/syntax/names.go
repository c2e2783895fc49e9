package syntax

import (
	"slices"
	"strings"
)

// keywords are those of PostgreSQL 15 that cannot stand as every name, in order: pg_get_keywords() where catcode <> 'U'.
var keywords = strings.Fields(`
all analyse analyze and any array as asc asymmetric authorization between bigint binary bit boolean both case cast char character check
coalesce collate collation column concurrently constraint create cross current_catalog current_date current_role current_schema
current_time current_timestamp current_user dec decimal default deferrable desc distinct do else end except exists extract false fetch
float for foreign freeze from full grant greatest group grouping having ilike in initially inner inout int integer intersect interval into
is isnull join lateral leading least left like limit localtime localtimestamp national natural nchar none normalize not notnull null nullif
numeric offset on only or order out outer overlaps overlay placing position precision primary real references returning right row select
session_user setof similar smallint some substring symmetric table tablesample then time timestamp to trailing treat trim true union unique
user using values varchar variadic verbose when where window with xmlattributes xmlconcat xmlelement xmlexists xmlforest xmlnamespaces
xmlparse xmlpi xmlroot xmlserialize xmltable`)

// Quote is PostgreSQL's quote_ident.
func Quote(name string) string {
	_, isKeyword := slices.BinarySearch(keywords, name)
	if !isKeyword && name != "" && name[0] > '9' && strings.Trim(name, "abcdefghijklmnopqrstuvwxyz_0123456789") == "" {
		return name
	}
	return InQuotes(name)
}

// InQuotes writes a name so that it reads back as itself.
func InQuotes(name string) string { return `"` + strings.ReplaceAll(name, `"`, `""`) + `"` }

// SplitName returns the parts of a qualified name that is given as text.
func SplitName(text string) (parts []string) {
	var part []rune
	var quoted, justClosed bool
	for _, letter := range text {
		switch {
		case letter == '"':
			if quoted = !quoted; justClosed {
				part = append(part, letter)
			}
		case quoted:
			part = append(part, letter)
		case letter == '.':
			parts, part = append(parts, string(part)), nil
		case letter >= 'A' && letter <= 'Z':
			part = append(part, letter+'a'-'A')
		case letter != ' ':
			part = append(part, letter)
		}
		justClosed = letter == '"' && !quoted
	}
	return append(parts, string(part))
}
