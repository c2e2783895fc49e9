package attribute

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"strconv"
	"strings"
	"time"

	"meterline/internal/points/keys"
)

// Entry is a Row as it is stored, or a part of a long one. Entries are only ever added, so no late copy of one can undo another.
type Entry struct {
	Meter, Feeder string
	// text is its From in seconds, if it has one, and then each cell as separator, name, "=" and value.
	text string
	// Load rises from one load to the next, and Line within one. Of two cells for one time, the later counts.
	Load, Line int64
}

const separator = "\x1f"

// Entries takes the names of a checked row.
func (r *Row) Entries(names []string, load, line int64) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		text := make([]byte, 0, keys.MaxChannelLength)
		if !r.From.IsZero() {
			text = strconv.AppendInt(text, r.From.Unix(), 10)
		}
		start := len(text)
		for i, name := range names {
			if len(text)+len(name)+len(r.Values[i])+len(separator+"=") >= keys.MaxChannelLength {
				if !yield(Entry{r.Meter, r.Feeder, string(text), load, line}) {
					return
				}
				text = text[:start]
			}
			text = append(append(append(append(text, separator...), name...), '='), r.Values[i]...)
		}
		yield(Entry{r.Meter, r.Feeder, string(text), load, line})
	}
}

// EntryOf takes a stored point.
func EntryOf(name keys.Series, time int64, value float64) Entry {
	return Entry{name.Meter, name.Feeder, keys.Exchanged(name.Channel), time, int64(value)}
}

// AppendKey appends that of its series. Its point is Line at the time Load.
func (e *Entry) AppendKey(dst []byte) []byte {
	return keys.AppendRecord(dst, keys.SpaceAttributes, e.Meter, e.Feeder, e.text)
}

// From is keys.MinTime if it has none.
func (e *Entry) From() int64 {
	text, _, _ := strings.Cut(e.text, separator)
	if text == "" {
		return keys.MinTime
	}
	seconds, _ := strconv.ParseInt(text, 10, 64) // Entries wrote it
	return seconds * int64(time.Second)
}

// only returns it with some of its cells, and reports whether it has any of those.
func (e *Entry) only(wanted func(name string) bool) (part Entry, some bool) {
	part = *e
	part.text, _, _ = strings.Cut(e.text, separator)
	for cell := range e.Cells {
		if name, _ := cell.Split(); wanted(name) {
			part.text, some = part.text+separator+string(cell), true
		}
	}
	return part, some
}

// Cell is a name, "=" and a value.
type Cell string

// CellOf joins the two.
func CellOf(name, value string) Cell { return Cell(name + "=" + value) }

// Split parts them.
func (c Cell) Split() (name, value string) {
	name, value, _ = strings.Cut(string(c), "=")
	return name, value
}

// IndexID returns the id under which the index has the meters that have ever had it. Two cells may share one.
func (c Cell) IndexID() string {
	const least = 1e18 // 19 digits are stored in 8 bytes
	sum := sha256.Sum256([]byte(c))
	return strconv.FormatUint(least+binary.BigEndian.Uint64(sum[:])%(9*least), 10)
}

// Cells gives them in the order of their row.
func (e *Entry) Cells(yield func(Cell) bool) {
	_, rest, more := strings.Cut(e.text, separator)
	for more {
		var cell string
		if cell, rest, more = strings.Cut(rest, separator); !yield(Cell(cell)) {
			return
		}
	}
}
