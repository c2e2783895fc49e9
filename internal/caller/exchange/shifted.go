package exchange

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"meterline/internal/points/run"
)

// A refiling may shift or scale a register's values. No print then matches, and the legs run as a namesake's would.
// But its steps keep their proportions, which two meters' hardly do.

// likeness is the part of a step by which rounding may have changed it.
const likeness = 0.01

// isImageOf reports whether the readings at the times that both have differ only in origin and unit. One step shows only a change of either.
func (s Sides) isImageOf(home Sides) bool {
	var own, theirs []float64
	others := slices.Concat(home.Before, home.After)
	for _, r := range slices.Concat(s.Before, s.After) {
		if at := slices.IndexFunc(others, func(other run.Reading) bool { return other.Time == r.Time }); at >= 0 {
			own, theirs = append(own, r.Value), append(theirs, others[at].Value)
		}
	}
	if len(own) < 2 || slices.Min(own) == slices.Max(own) || slices.Min(theirs) == slices.Max(theirs) {
		return false
	}
	if len(own) == 2 {
		return growAlike(own, theirs, 1) || growAlike(own, theirs, own[0]/theirs[0])
	}
	return growAlike(own, theirs, (slices.Max(own)-slices.Min(own))/(slices.Max(theirs)-slices.Min(theirs)))
}

func growAlike(own, theirs []float64, scale float64) bool {
	for i := range own {
		for k := range i {
			if growth := own[i] - own[k]; !(math.Abs(growth-scale*(theirs[i]-theirs[k])) <= likeness*math.Abs(growth)) { // the scale may be NaN
				return false
			}
		}
	}
	return true
}

// shiftedSalt sets the print of such a reading apart from those that let a register inherit the exchange.
const shiftedSalt = 0x15a5a5a

func shiftedPrintOf(r run.Reading) Prints {
	if own := printOf(r); own != 0 {
		return own ^ shiftedSalt
	}
	return 0
}

// matchShifted reports whether a delete has found the record's readings among some sides, with other values.
func (p Prints) matchShifted(s Sides) bool {
	return slices.ContainsFunc(slices.Concat(s.Before, s.After), func(r run.Reading) bool {
		own := shiftedPrintOf(r)
		return own != 0 && own == p%(1<<printBits)
	})
}

// noteImage takes the readings around a deleted feeder's record, on a feeder that is left.
func (e Erased) noteImage(f Fit, there Sides, mayFall bool) {
	if f.Prints.match(there) || f.Prints.matchShifted(there) || there.breaks(mayFall) || !there.isImageOf(e.home[f.place()]) {
		return
	}
	for _, r := range slices.Concat(there.Before, there.After) {
		if shifted := shiftedPrintOf(r); shifted != 0 {
			f.Prints = cmp.Or(f.Prints>>printBits, f.Prints)<<printBits | shifted
			e.reprinted[f.place()] = f.Record
			return
		}
	}
}

// HasShifts reports whether FollowShifts has anything to do.
func (e Erased) HasShifts() bool { return len(e.reprinted) > 0 }

// FollowShifts comes before the readings are deleted. It gives each exchange a print of its shifted readings, in place of the older of its own.
// The exchange then stays for them, even if the delete is repeated with none of its own left. It marks their step until it is declared again.
func (d Delete) FollowShifts() error {
	reprinted := d.Erased.reprinted
	return d.edit(slices.SortedFunc(maps.Values(reprinted), Record.Compare), func(r *Record) { r.Prints = reprinted[r.place()].Prints })
}
