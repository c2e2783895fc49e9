package csvimport

import (
	"fmt"
	"iter"
	"slices"
	"strings"
	"unicode/utf8"
)

// Between spaces, a blank cell is no cell and one of two words is two. A row with both has as many as a
// sound one, and only its spacing tells. So that is compared with the header's and the first rows'.

// maxSpacings bounds the rows that each is compared with. They are spread over the sample.
const maxSpacings = 32

// place is where a cell stands in its line, in characters.
type place struct {
	start, end int
	// point is where its decimal mark is, or would be.
	point int
	// bytes is what some programs pad by.
	bytes  int
	quoted bool
	// unsigned means that a space may stand for its sign.
	unsigned bool
}

// edges returns all that a column may be aligned by. The first numberEdges are the usual ones for numbers.
func (p place) edges() [allEdges]int { return [...]int{p.end, p.point, p.start, p.end - p.bytes} }

const numberEdges, allEdges = 2, 4

func (p place) linesUpWith(other place) bool {
	return p.start == other.start || p.end == other.end || p.point == other.point
}

// spacing has the place of each of a row's cells, and then that of its line end.
type spacing []place

// spacingOf takes the bytes at which a line's cells begin.
func spacingOf(line string, starts []int) spacing {
	starts = append(starts, len(line))
	s, at := make(spacing, 0, len(starts)), utf8.RuneCountInString(line[:starts[0]])
	for i, next := range starts[1:] {
		padded := line[starts[i]:next]
		cell := strings.TrimSpace(padded)
		whole := cell
		if mark := strings.LastIndexAny(cell, ".,"); mark >= 0 {
			whole = cell[:mark]
		}
		unsigned := strings.IndexAny(cell, "0123456789") == 0 || cell == "nan"
		s = append(s, place{at, at + utf8.RuneCountInString(cell), at + utf8.RuneCountInString(whole), len(cell), strings.HasPrefix(cell, `"`), unsigned})
		at += utf8.RuneCountInString(padded)
	}
	return append(s, place{start: at, end: at, point: at})
}

// before gives the line's start for the first cell.
func (s spacing) before(cell int) place {
	if cell == 0 {
		return place{}
	}
	return s[cell-1]
}

func (s spacing) gapBefore(cell int) int { return s[cell].start - s.before(cell).end }

// keepsStep reports whether some edge of a cell is as far as in another row from one of the first edges of the cell before.
func (s spacing) keepsStep(other spacing, cell, edges int) bool {
	for from := range edges {
		moved := s.before(cell).edges()[from] - other.before(cell).edges()[from]
		for to, at := range s[cell].edges() {
			if at == other[cell].edges()[to]+moved {
				return true
			}
		}
	}
	return false
}

// mayOverflow reports whether its step to a cell could differ from another row's only because it is too wide for its padding.
func (s spacing) mayOverflow(other spacing, cell int) bool {
	own, others := s.before(cell), other.before(cell)
	return s[cell].start-own.start > other[cell].start-others.start || s[cell].end-own.end > other[cell].end-others.end ||
		s[cell].end-own.start > other[cell].end-others.start
}

// evenGap returns zero unless all cells are equally far apart.
func (s spacing) evenGap() (gap int) {
	for cell := 1; cell < len(s)-1; cell++ {
		if gap = s.gapBefore(cell); gap != s.gapBefore(1) {
			return 0
		}
	}
	return gap
}

// shift is a second reading of a row: one column is blank, and the cells at pair and after it are one.
type shift struct{ blank, pair int }

// after returns the cell that follows the blank.
func (h shift) after() int {
	if h.pair < h.blank {
		return h.blank + 1
	}
	return h.blank
}

// joined returns the column that holds the pair.
func (h shift) joined() int { return h.pair + 1 - (h.after() - h.blank) }

// placeIn returns where a column other than the blank one would stand.
func (h shift) placeIn(s spacing, column int) place {
	cell := column
	if column > h.blank {
		cell--
	}
	if column > h.joined() {
		cell++
	}
	p := s[cell]
	if column == h.joined() {
		p.end = s[cell+1].end
	}
	return p
}

// leavesEmpty reports whether a row has nothing where another has the blank column, and the cells that would move line up with their new columns.
func (s spacing) leavesEmpty(other spacing, h shift) bool {
	if len(other) != len(s) || s.before(h.after()).end > other[h.blank].start || h.after() < len(s)-1 && s[h.after()].start <= other[h.blank].end {
		return false
	}
	for column := min(h.blank, h.joined()); column <= max(h.blank, h.joined()); column++ {
		if column == h.blank {
			continue
		}
		// Two words may be too wide for their column.
		own, theirs := h.placeIn(s, column), other[column]
		if overflows := column > h.blank && column == h.joined() && own.start < theirs.start && theirs.end < own.end; !overflows && !own.linesUpWith(theirs) {
			return false
		}
	}
	return true
}

// findSpacings is for a table that is parted by spaces.
func (l *layout) findSpacings() {
	gap, even := l.headerSpacing.evenGap(), 0
	for i, r := range l.sample {
		if r.spacing.evenGap() == gap {
			even++
		}
		if len(r.spacing) == l.minWidth+1 && len(l.spacings)*len(l.sample) <= i*maxSpacings {
			l.spacings = append(l.spacings, r.spacing)
		}
	}
	if l.paddedHeader = gap == 0; 3*even >= len(l.sample) {
		l.evenGap = gap
	}
	// One name may head both the date and the time of day.
	if clock := slices.Index(l.names, ""); clock > 0 && len(l.headerSpacing) == len(l.names) {
		l.headerSpacing = slices.Insert(l.headerSpacing, clock, l.headerSpacing[clock-1])
	}
}

// checkSpacing refuses a row that has a second reading.
func (l *layout) checkSpacing(r row) error {
	s, width := r.spacing, len(r.spacing)-1
	for pair := range width - 1 {
		if s.gapBefore(pair+1) != 1 || s[pair].quoted || s[pair+1].quoted || l.isTime(pair) || l.isTime(pair+1) {
			continue
		}
		words, numbers := r.cells[pair]+" "+r.cells[pair+1], isNumber(r.cells[pair]) && isNumber(r.cells[pair+1])
		for blank := range width {
			h := shift{blank, pair}
			if after := h.after(); after < width && s.gapBefore(after) <= min(after, 1) || l.standsUnderItsName(s, blank) {
				continue
			}
			// A stray space is too little to take two numbers for one value or id.
			if (l.alignmentSuggests(s, h) || (!numbers || !l.isValue(h.joined()) && !l.isName(h.joined())) && l.gapSuggests(s, h)) &&
				l.readsOtherwise(r.cells, slices.Insert(slices.Concat(r.cells[:pair], []string{words}, r.cells[pair+2:]), blank, ""), h) && !l.paddingExplains(s, h) {
				return fmt.Errorf("by its spacing, %s may be blank and %.40q one cell; between spaces, write - for a missing value and put two words in quotes, or else space it as the other rows",
					l.describe(blank), words)
			}
		}
	}
	return nil
}

// paddingExplains reports whether one format could have printed the gaps that a shift rests on, in this row and all the others.
func (l *layout) paddingExplains(s spacing, h shift) bool {
	if l.evenGap == 1 && s.evenGap() == 1 && s.gapBefore(h.after()) == 0 {
		return true // even if others have stray spaces
	}
	others := l.spacings
	// A header may have been written by hand, so it counts only if every row lines up with it.
	if l.paddedHeader && len(l.headerSpacing) == len(s) && !slices.ContainsFunc(others, func(other spacing) bool { return !l.followsHeader(other, h) }) {
		others = append(slices.Clip(others), l.headerSpacing)
	}
	return s.padsLike(others, h.after()) && s.padsLike(others, h.pair+1)
}

// followsHeader reports whether a row lines up with the header, as it stands or shifted.
func (l *layout) followsHeader(s spacing, h shift) bool {
	for cell := range len(s) - 1 {
		if !l.isTime(cell) && !l.standsUnderItsName(s, cell) {
			return s.leavesEmpty(l.headerSpacing, h)
		}
	}
	return true
}

// minPadded and maxPadded bound the widths that padsLike tries. A narrower one would explain a blank beside any short cell, so other rows must show it.
const minPadded, maxPadded = 5, 32

// padsLike looks for widths of a cell and the one before that give all rows their gaps between the two.
func (s spacing) padsLike(others []spacing, cell int) bool {
	narrowest, gaps := minPadded, map[int]bool{}
	for _, other := range others {
		if len(other) != len(s) {
			return false
		}
		if !slices.Equal(other, s) {
			gaps[other.gapBefore(cell)] = true
		}
	}
	if len(gaps) > 1 {
		narrowest = 1
	}
	least := min(1, cell, len(s)-1-cell) // only the line's ends need no space
	for sign := range 2 {
		for left := 0; left <= maxPadded; left = max(left+1, narrowest) {
			for right := 0; right <= maxPadded; right = max(right+1, narrowest) {
				fixed := s.unpaddedGap(cell, left, right, sign)
				differs := func(other spacing) bool { return other.unpaddedGap(cell, left, right, sign) != fixed }
				if fixed >= least && !slices.ContainsFunc(others, differs) {
					return true
				}
			}
		}
	}
	return false
}

// unpaddedGap is the gap before a cell, less what fills the one before to the width left, and itself to the width right or by a sign's.
func (s spacing) unpaddedGap(cell, left, right, sign int) int {
	if !s[cell].unsigned {
		sign = 0
	}
	before := s.before(cell)
	return s.gapBefore(cell) - max(0, left-(before.end-before.start)) - max(sign, right-(s[cell].end-s[cell].start))
}

func (l *layout) standsUnderItsName(s spacing, cell int) bool {
	return l.evenGap == 0 && len(l.headerSpacing) == len(s) && s[cell].linesUpWith(l.headerSpacing[cell])
}

// alignmentSuggests goes by the header, or by half the other rows, as a few may be out of line. It passes over a row that is only pushed aside by a long cell.
func (l *layout) alignmentSuggests(s spacing, h shift) bool {
	first := min(h.blank, h.pair+1)
	suggests := func(other spacing) bool { return s.leavesEmpty(other, h) && !s.keepsStep(other, first, allEdges) }
	var others, votes int
	for other := range l.spacingsBut(s) {
		if others++; suggests(other) {
			votes++
		}
	}
	if header := l.headerSpacing; s.leavesEmpty(header, h) && (others == 0 || first == h.blank && s.before(first).linesUpWith(header.before(first))) {
		return true
	}
	return votes > 0 && 2*votes >= others || suggests(l.headerSpacing)
}

func (l *layout) spacingsBut(s spacing) iter.Seq[spacing] {
	return func(yield func(spacing) bool) {
		for _, other := range l.spacings {
			if len(other) == len(s) && !slices.Equal(other, s) && !yield(other) {
				return
			}
		}
	}
}

// gapSuggests reports whether a row has in one gap the spaces that others have on both sides of the blank column, and padding does not explain it.
func (l *layout) gapSuggests(s spacing, h shift) bool {
	var others, unlike int
	for other := range l.spacingsBut(s) {
		if others++; s.gapBefore(h.after()) < other.gapBefore(h.blank)+other.gapBefore(h.blank+1) {
			continue
		}
		edges, unpadded := allEdges, other.gapBefore(h.blank) == l.evenGap && other.gapBefore(h.pair+1) == l.evenGap
		if unpadded && l.isValue(h.after()-1) {
			edges = numberEdges
		}
		switch {
		case unpadded && l.evenGap > 1: // the pair is closer than two cells can be
			return true
		case s.keepsStep(other, h.after(), edges):
		case !other.mayOverflow(s, h.after()):
			return true
		default:
			unlike++
		}
	}
	return 3*unlike > 2*others
}

// readsOtherwise reports whether other cells would do for a row, and give other points than its own.
func (l *layout) readsOtherwise(own, other []string, h shift) (differs bool) {
	for column, cell := range other {
		if cell == own[column] {
			continue
		}
		if l.isTime(column) || l.isValue(column) && column != h.joined() && !isMissing(cell) && !isNumber(cell) {
			return false
		}
		differs = differs || l.isName(column) || l.isValue(column) && (isNumber(cell) || isNumber(own[column]))
	}
	return differs
}

func (l *layout) isTime(column int) bool {
	return column == l.timeColumn || column == l.clockColumn || column == l.suffixColumn
}

func (l *layout) isValue(column int) bool {
	return slices.ContainsFunc(l.values, func(v valueColumn) bool { return v.index == column })
}

func (l *layout) isName(column int) bool {
	return column == l.feederColumn || column == l.meterColumn || slices.Contains(l.channelColumns, column)
}
