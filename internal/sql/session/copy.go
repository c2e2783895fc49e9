package session

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"meterline/internal/sql/algebra"
	"meterline/internal/sql/budget"
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/syntax"
	"meterline/internal/sql/value"
)

// copied returns the SELECT that a COPY stands for.
func copied(ctx context.Context, b *budget.Budget, n syntax.Node) syntax.Node {
	switch {
	case n.Has("is_from"):
		panic(readOnly("COPY FROM"))
	case n.Has("filename"):
		panic(sqlerr.Unsupported("COPY to anything but STDOUT"))
	case n.Has("query"):
		return n.Get("query")
	}
	table := syntax.InQuotes(n.Get("relation").Text("relname"))
	if schema := n.Get("relation").Text("schemaname"); schema != "" {
		table = syntax.InQuotes(schema) + "." + table
	}
	return syntax.Parse(ctx, b, "SELECT "+cmp.Or(strings.Join(algebra.Map(n.Names("attlist"), syntax.InQuotes), ","), "*")+" FROM "+table)[0].Node
}

// escaped are the letters that the text format writes with a backslash.
const escaped = "\b\f\n\r\t\v\\"

// CopyFormat is how COPY writes rows.
type CopyFormat struct {
	Binary, csv, header bool
	delimiter, null     string
	// special has every letter that may need quoting or an escape.
	special [256]bool
}

func copyFormat(n syntax.Node) CopyFormat {
	given := options(n, "format", "header", "delimiter", "null")
	f := CopyFormat{header: isOn(given["header"]), delimiter: "\t", null: `\N`}
	switch given["format"] {
	case "", "text":
	case "csv":
		f.csv, f.delimiter, f.null = true, ",", ""
	case "binary":
		f.Binary = true
	default:
		panic(sqlerr.New(sqlerr.BadParameter, `COPY format "%s" not recognized`, given["format"]))
	}
	if null, ok := given["null"]; ok {
		f.null = null
	}
	if f.delimiter = cmp.Or(given["delimiter"], f.delimiter); len(f.delimiter) != 1 || !strings.Contains("\t ,;:|^~#/@!", f.delimiter) {
		panic(sqlerr.Unsupported("the delimiter %q", f.delimiter))
	}
	for _, letter := range []byte(f.delimiter + escaped + `"`) {
		f.special[letter] = true
	}
	return f
}

// AppendHeader appends what comes before the rows.
func (f *CopyFormat) AppendHeader(dst []byte, columns []value.Column) []byte {
	if f.Binary {
		return append(dst, "PGCOPY\n\xff\r\n\x00\x00\x00\x00\x00\x00\x00\x00\x00"...)
	} else if !f.header {
		return dst
	}
	for i, c := range columns {
		dst = f.appendText(append(dst, f.delimiter[:min(i, 1)]...), c.Name, len(columns) == 1)
	}
	return append(dst, '\n')
}

// AppendCell appends one column of a row in a text format, after the delimiter that it needs.
func (f *CopyFormat) AppendCell(dst []byte, columns []value.Column, i int, v value.Value, env *value.Env) []byte {
	if dst = append(dst, f.delimiter[:min(i, 1)]...); v.Null {
		return append(dst, f.null...)
	}
	start, special := len(dst), &f.special
	dst = columns[i].Type.AppendText(dst, v, env)
	if text := dst[start:]; string(text) == f.null || slices.ContainsFunc(text, func(letter byte) bool { return special[letter] }) {
		return f.appendText(dst[:start], string(text), len(columns) == 1)
	}
	return dst
}

func (f *CopyFormat) appendText(dst []byte, text string, alone bool) []byte {
	if f.csv && (text == f.null || alone && text == `\.` || strings.ContainsAny(text, f.delimiter+"\"\r\n")) {
		return append(dst, `"`+strings.ReplaceAll(text, `"`, `""`)+`"`...)
	} else if f.csv {
		return append(dst, text...)
	}
	for _, letter := range []byte(text) {
		if i := strings.IndexByte(escaped, letter); i >= 0 {
			dst = append(dst, '\\', `bfnrtv\`[i])
		} else if letter == f.delimiter[0] {
			dst = append(dst, '\\', letter)
		} else {
			dst = append(dst, letter)
		}
	}
	return dst
}
