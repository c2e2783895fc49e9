package vector

import (
	"cmp"
	"strings"

	"meterline/internal/sql/value"
)

// Key compares rows by one column.
type Key struct {
	Column int
	// sign is negative for a descending key.
	sign    int
	float   bool
	general func(a, b value.Value) int
}

// NewKey returns one for a column of some type.
func NewKey(column int, t value.Type, descending, nullsFirst bool) Key {
	k := Key{Column: column, sign: 1, float: t.IsFloat(), general: t.Sorting(descending, nullsFirst)}
	if descending {
		k.sign = -1
	}
	return k
}

// Order compares rows by each of its keys in turn.
type Order []Key

// Compare is negative if row i of a comes before row j of b.
func (o Order) Compare(a *Batch, i int, b *Batch, j int) (order int) {
	for at := 0; at < len(o) && order == 0; at++ {
		k := &o[at]
		x, y := a.Columns[k.Column], b.Columns[k.Column]
		switch {
		case x.Form == Values || x.IsNull(i) || y.IsNull(j):
			order = k.general(x.At(i), y.At(j))
		case x.Form == Texts:
			order = k.sign * strings.Compare(x.Texts[x.Entry(i)], y.Texts[y.Entry(j)])
		case k.float:
			order = k.sign * CompareFloats(Floats(x.Words)[x.Entry(i)], Floats(y.Words)[y.Entry(j)])
		default:
			order = k.sign * cmp.Compare(x.Words[x.Entry(i)], y.Words[y.Entry(j)])
		}
	}
	return order
}

// CompareFloats has NaN as the greatest.
func CompareFloats(a, b float64) int { return cmp.Compare(-b, -a) }

// Within leaves out the keys that are constant in a batch.
func (o Order) Within(b *Batch) (varying Order) {
	for _, k := range o {
		if !b.Columns[k.Column].Constant {
			varying = append(varying, k)
		}
	}
	return varying
}

// plain returns the words of the first key that varies, if none is NULL.
func (o Order) plain(b *Batch) (*Key, []int64) {
	for i := range o {
		if v := b.Columns[o[i].Column]; !v.Constant && len(v.Nulls) == 0 {
			return &o[i], v.Words
		} else if !v.Constant {
			break
		}
	}
	return nil, nil
}

// Ascends reports whether a batch is sorted by a first key of rising times or integers, which is quick to see.
func (o Order) Ascends(b *Batch) bool {
	k, words := o.plain(b)
	if len(words) == 0 || k.float || k.sign < 0 {
		return false
	}
	for i := 1; i < len(words); i++ {
		if words[i] <= words[i-1] {
			return false
		}
	}
	return true
}

// First returns the row that sorts first, of those from <= row < to.
func (o Order) First(b *Batch, from, to int) int {
	first := from
	k, words := o.plain(b)
	if len(words) == 0 || !k.float {
		for row := from + 1; row < to; row++ {
			if o.Compare(b, row, b, first) < 0 {
				first = row
			}
		}
		return first
	}
	floats, sign := Floats(words)[:to], float64(k.sign)
	for row, best := from+1, sign*floats[from]; row < len(floats); row++ {
		if x := sign * floats[row]; !(x > best) && (x < best || o.Compare(b, row, b, first) < 0) {
			first, best = row, x
		}
	}
	return first
}
