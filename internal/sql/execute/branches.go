package execute

import (
	"meterline/internal/sql/algebra"
	"meterline/internal/sql/value"
	"meterline/internal/sql/vector"
)

// branching is for expressions whose later parts must not see the rows that earlier ones have settled, since those could fail them.
type branching struct {
	room
	in picked
	// open has the places in the result that are not settled, and taken those that the last split settled.
	open, taken, rows []int32
}

func (b *branching) begin(in picked) {
	b.in, b.open = in, vector.Count(b.open, in.count())
}

// whole reports whether some places are all of them.
func (b *branching) whole(places []int32) bool { return len(places) == b.in.count() }

// at returns the rows of some places.
func (b *branching) at(places []int32) picked {
	if b.whole(places) {
		return b.in
	} else if b.in.rows == nil {
		return picked{b.in.batch, places}
	}
	b.rows = b.rows[:0]
	for _, place := range places {
		b.rows = append(b.rows, b.in.rows[place])
	}
	return picked{b.in.batch, b.rows}
}

// split takes the open places at which a boolean has some value.
func (b *branching) split(v *vector.Vector, wanted int64) {
	if v.Constant {
		if b.taken = b.taken[:0]; !v.IsNull(0) && v.Words[0] == wanted {
			b.open, b.taken = b.taken, b.open
		}
		return
	}
	open, taken, left, took := b.open, vector.Sized(b.taken, len(b.open)), 0, 0
	for i, place := range open {
		takes := int(bit(v.Words[i] == wanted))
		if len(v.Nulls) > 0 && v.Nulls[i] {
			takes = 0
		}
		open[left], taken[took] = place, place
		left, took = left+1-takes, took+takes
	}
	b.open, b.taken = open[:left], taken[:took]
}

func (c *computer) logic(e *expr) term {
	var b branching
	var decided, null vector.Vector
	decisive, args := e.Kind == algebra.Or, algebra.Map(e.Args, c.compile)
	decided.Set(vector.Words, value.OfBool(decisive))
	null.Set(vector.Words, value.Null)
	return func(in picked) *vector.Vector {
		b.begin(in)
		b.Fill(vector.Words, value.OfBool(!decisive), in.count())
		varies := false
		for _, arg := range args {
			v := arg(b.at(b.open))
			varies = varies || !v.Constant
			for i := 0; len(v.Nulls) > 0 && i < len(b.open); i++ {
				if v.IsNull(i) {
					b.Scatter(b.open[i:i+1], &null)
				}
			}
			b.split(v, bit(decisive))
			if b.Scatter(b.taken, &decided); len(b.open) == 0 {
				break
			}
		}
		if !varies {
			return b.Set(vector.Words, b.At(0))
		}
		return c.hold(&b.room)
	}
}

func (c *computer) cases(e *expr) term {
	var b branching
	args, form := algebra.Map(e.Args, c.compile), vector.FormOf(e.Type)
	return func(in picked) *vector.Vector {
		b.begin(in)
		for rest := args; len(b.open) > 0; rest = rest[min(len(rest), 2):] {
			first := b.whole(b.open)
			if len(rest) > 1 {
				b.split(rest[0](b.at(b.open)), 1)
			} else {
				b.open, b.taken = b.taken[:0], b.open
			}
			if len(b.taken) == 0 {
				continue
			}
			result := rest[min(len(rest)-1, 1)](b.at(b.taken))
			if b.whole(b.taken) {
				return result
			} else if first {
				b.Fill(form, value.Value{}, in.count())
			}
			b.Scatter(b.taken, result)
		}
		return c.hold(&b.room)
	}
}

func (c *computer) coalesce(e *expr) term {
	var b branching
	args, form := algebra.Map(e.Args, c.compile), vector.FormOf(e.Type)
	return func(in picked) *vector.Vector {
		b.begin(in)
		for i := 0; i < len(args) && len(b.open) > 0; i++ {
			v := args[i](b.at(b.open))
			if b.whole(b.open) && len(v.Nulls) == 0 {
				return v
			} else if i == 0 {
				b.Fill(form, value.Value{}, in.count())
			}
			b.Scatter(b.open, v)
			left := b.open[:0]
			for row, place := range b.open {
				if v.IsNull(row) {
					left = append(left, place)
				}
			}
			b.open = left
		}
		return c.hold(&b.room)
	}
}
