package csvimport

import (
	"fmt"
	"iter"
	"slices"
)

// source is a file of any format, as rows of cells.
type source interface {
	writer() origin
	findTable(*Options) (table, error)
	// lookAhead visits rows before the layout is known: all, if they can be read twice.
	lookAhead(separator rune, visit func(row) (more bool))
	// keep sees to it that reread can be used. No pass may follow lastRead.
	keep() error
	reread(*layout) rowStream
	lastRead(*layout) rowStream
}

// rowStream is one pass through a source.
type rowStream interface {
	blocks(prepare func(*block)) iter.Seq[*block]
	visit(func(row) (more bool)) (stopped bool)
}

// storedColumn is what a format with types says of a column.
type storedColumn struct {
	// numeric cells have no decimal mark to doubt.
	numeric bool
	// clock means that its type is a time of day, or a duration, which may be one.
	clock, duration bool
	use             storedUse
}

// storedUse is set for a column that is left out unless a flag names it.
type storedUse int

const (
	unreadable storedUse = iota + 1
	frameIndex
	// An appendix belongs to another column, or to the file, and its source sees to it.
	appendix
)

func (l *layout) isStoredNumber(column int) bool {
	return column < len(l.stored) && l.stored[column].numeric
}

func (l *layout) isStoredClock(column int) bool {
	return column < len(l.stored) && l.stored[column].clock
}

// setAside follows the flags' claims.
func (l *layout) setAside(o *Options, ignored []int) error {
	for i := range l.stored {
		switch stored := &l.stored[i]; {
		case stored.use == 0:
		case l.taken[i] && stored.use == unreadable && !slices.Contains(ignored, i):
			return fmt.Errorf("%s holds neither text, numbers nor times", l.describe(i))
		case !l.taken[i] && stored.use == unreadable && bearsOnReadings(l.names[i]):
			return fmt.Errorf("%s holds neither text, numbers nor times; write it as one of those, or pass --ignore-column %s", l.describe(i), l.flagFor(i))
		case l.taken[i]:
			stored.use = 0
		default:
			if l.taken[i] = true; stored.use != appendix {
				o.notef("%s holds no readings, and was left out", l.describe(i))
			}
		}
	}
	return nil
}
