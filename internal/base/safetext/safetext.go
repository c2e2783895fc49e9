// Package safetext keeps users' text from acting as anything but text in
// spreadsheets and terminals.
package safetext

import (
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Cell puts an apostrophe before text that a spreadsheet would run as a
// formula. Text that already looks so guarded gains another, so that FromCell
// always gives the original back.
func Cell(text string) string {
	if startsFormula(strings.TrimLeft(text, "'")) {
		return "'" + text
	}
	return text
}

// FromCell undoes Cell.
func FromCell(cell string) string {
	if strings.HasPrefix(cell, "'") && startsFormula(strings.TrimLeft(cell, "'")) {
		return cell[1:]
	}
	return cell
}

func startsFormula(text string) bool {
	text = strings.TrimLeft(text, " ")
	return text != "" && strings.IndexByte("=+-@\t\r\n", text[0]) >= 0
}

// reformattedID matches 8812.0, 8.812E+03, Java's 1.2345678E7, and 8,812 with any mark between the thousands.
var reformattedID = regexp.MustCompile(`^(\d+[.,]0+|\d([.,]\d+)?[eE]\+\d+|\d[.,]\d+[eE]\d+|\d{1,3}([.,' \x{a0}\x{202f}]\d{3})+)$`)

// LooksReformatted reports whether an id is what a spreadsheet or a data frame makes of a whole number.
func LooksReformatted(id string) bool {
	return strings.ContainsAny(id, ".,+' \u00a0\u202f") && reformattedID.MatchString(id)
}

// LooksMissing reports whether an id is what a database or a spreadsheet puts where it has none.
func LooksMissing(id string) bool {
	return id != "" && (id[0] == '#' || id[len(id)-1] > '9' && len(id) <= 4) &&
		slices.ContainsFunc(missingIDs, func(word string) bool { return strings.EqualFold(id, word) })
}

var missingIDs = []string{"null", "nan", "n/a", `\N`, "<NA>", "#N/A", "#REF!", "#VALUE!", "#DIV/0!", "#NAME?", "#NUM!", "#NULL!", "#SPILL!", "#CALC!", "#ERROR!"}

// Line spells out control characters, line ends, direction overrides and
// invalid UTF-8 as Go escapes.
func Line(text string) string { return escape(text, false) }

// Lines is Line for text whose newlines and tabs are wanted.
func Lines(text string) string { return escape(text, true) }

func escape(text string, keepLayout bool) string {
	var out []byte
	copied := 0
	for i := 0; i < len(text); {
		r, size := utf8.DecodeRuneInString(text[i:])
		harmless := unicode.IsGraphic(r) && (r != utf8.RuneError || size > 1)
		if !harmless && (!keepLayout || r != '\n' && r != '\t') {
			quoted := strconv.QuoteToASCII(text[i : i+size])
			out = append(append(out, text[copied:i]...), quoted[1:len(quoted)-1]...)
			copied = i + size
		}
		i += size
	}
	if out == nil {
		return text
	}
	return string(out) + text[copied:]
}

// Terminal returns a writer that applies Lines. A write must not end inside a character.
func Terminal(w io.Writer) io.Writer { return terminal{w} }

type terminal struct{ w io.Writer }

func (t terminal) Write(p []byte) (int, error) {
	if _, err := io.WriteString(t.w, Lines(string(p))); err != nil {
		return 0, err
	}
	return len(p), nil
}
