package run

import "bytes"

// Leash ends some cursors early, so that one which finds nothing does not go on looking for as long
// as there is data. Each may look through so many bytes, and is then ended between two series.
// Together they have given all that they hold before the least such series, and nothing after it counts.
type Leash struct {
	// begun is the series in which they start, or the last that has passed. They are never ended in it.
	begun []byte
	leads []Lead
	end   []byte
}

// Lead is one cursor's part of a Leash.
type Lead struct {
	leash *Leash
	left  int
	// share is its part of all the cursors' bytes.
	share float64
	// spentIn is the series in which the bytes ran out.
	spentIn []byte
}

// Reset is for so many cursors that start in the series from. Allow must follow.
func (l *Leash) Reset(cursors int, from string) {
	l.begun, l.end, l.leads = append(l.begun[:0], from...), nil, append(l.leads[:0], make([]Lead, cursors)...)
}

// Weigh tells cursor i's share of all the bytes. With equal leads, a large one among dozens of small ones would end early, and have them all opened again.
func (l *Leash) Weigh(i int, share float64) { l.leads[i].share = share }

// Allow shares out the bytes that the cursors may look through from now on. Each gets an equal part at least, so they may come to twice as many.
func (l *Leash) Allow(bytes int) {
	for i, old := range l.leads {
		l.leads[i] = Lead{leash: l, left: max(bytes/len(l.leads), int(old.share*float64(bytes))), share: old.share}
	}
}

// Lead returns that of cursor i, or nil if the Leash has none.
func (l *Leash) Lead(i int) *Lead {
	if len(l.leads) == 0 {
		return nil
	}
	return &l.leads[i]
}

// End returns the least series before which a cursor was ended, or nil.
func (l *Leash) End() []byte { return l.end }

// EndBefore stands for a cursor that is not read, and has nothing before a series. That must be after the one in which they start.
func (l *Leash) EndBefore(series string) {
	if l.end == nil || series < string(l.end) {
		l.end = []byte(series)
	}
}

// Passes reports whether a run of the cursors' merge counts. If so, End will be after its series, whichever cursor gave it and whether or not that had asked its Lead.
func (l *Leash) Passes(series []byte) bool {
	if l.end != nil && bytes.Compare(series, l.end) >= 0 {
		return false
	}
	l.begun = append(l.begun[:0], series...)
	return true
}

// Ends is asked before the cursor looks at so many bytes of a series. A nil Lead never ends.
func (l *Lead) Ends(series []byte, bytes int) bool {
	if l == nil {
		return false
	}
	l.left -= bytes
	return l.left < 0 && l.endsBefore(series)
}

func (l *Lead) endsBefore(series []byte) bool {
	if l.spentIn == nil {
		l.spentIn = append([]byte{}, series...)
	}
	if bytes.Compare(series, l.leash.begun) <= 0 || bytes.Compare(series, l.spentIn) <= 0 {
		return false
	}
	if end := &l.leash.end; *end == nil || bytes.Compare(series, *end) < 0 {
		*end = bytes.Clone(series)
	}
	return true
}
