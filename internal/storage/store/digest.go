package store

import (
	"bytes"

	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

// Digester reduces a scan's runs to something smaller, a piece at a time.
type Digester interface {
	Kind() digest.Kind
	HasSteps() bool
	ReadsFigures() bool
	// Only may name the meters that it has any use for, by the ascending starts of their keys.
	Only() (meters []string, known bool)
	Begin(start keys.Key)
	// Add must not keep r, but may keep its Block until End. It may say that the series before skipTo are not wanted.
	Add(r *run.Run) (skipTo []byte, err error)
	// Foresee is told the series of the run that follows, which may be left for the next piece.
	Foresee(series []byte) error
	// Size is compared with Options.PieceBytes.
	Size() int
	End(end keys.Key) ([]byte, error)
}

// runsPerSeek is about how many runs can be passed over in the time of a seek in one layer. A seek is made in all of them,
// and the last day has one for each hour. A run of over shortRun points counts for all layers, as it may have to come from the disk.
const runsPerSeek, shortRun = 8, 512

// NextDigest is Next, but the piece's one part is what d makes of its runs. A scan uses only one of the two.
func (sc *Scan) NextDigest(d Digester) (Piece, error) {
	if sc.err == nil && !sc.reader.started {
		r, kind := &sc.reader, d.Kind()
		if r.hoursFirst, r.figuresFirst, r.namesOnly = kind != digest.Totals, d.ReadsFigures(), kind.Lists(); kind == digest.Latest {
			sc.useRollCall()
		}
		if meters, known := d.Only(); known {
			r.sel = r.sel.Only(meters)
		}
		if d.HasSteps() {
			sc.calling = nil // its pieces would not name every series
		}
	}
	piece, err := sc.nextPiece(d)
	if err == nil && sc.calling != nil {
		sc.calling.add(&piece)
	}
	return piece, err
}

// digest gives sc.next to d and moves on. It returns d's size.
func (sc *Scan) digest(d Digester) (size int, err error) {
	skipTo, err := d.Add(sc.next)
	if err == nil {
		sc.next, err = sc.reader.nextFrom(skipTo)
	}
	if err == nil && sc.next != nil {
		err = d.Foresee(sc.next.Series)
	}
	return d.Size(), err
}

// nextFrom returns the next run whose series is not before the given one.
func (r *reader) nextFrom(series []byte) (*run.Run, error) {
	layers := max(len(r.layers), 1)
	for left := runsPerSeek * layers; left > 0; left-- {
		next := r.next()
		if end := r.leash.End(); next == nil && end != nil && bytes.Compare(end, series) < 0 {
			break
		}
		if next == nil || bytes.Compare(next.Series, series) >= 0 {
			return next, nil
		}
		if next.Count() > shortRun {
			left -= layers - 1
		}
	}
	if err := r.runs.Err(); err != nil {
		return nil, err
	}
	r.skipping = true
	return r.restartAt(series)
}
