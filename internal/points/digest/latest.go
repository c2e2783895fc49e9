package digest

import (
	"errors"

	"meterline/internal/points/block"
	"meterline/internal/points/figures"
	"meterline/internal/points/run"
)

// lastReading follows a series' runs, and decodes only the last.
type lastReading struct {
	found bool
	time  int64
	// The value is the last of stored, if that is set.
	value    float64
	stored   run.Run
	isStored bool
	decoded  run.Points
	figures  figures.Figures
}

// addRun takes those points of the series' next run with from <= time < to.
func (l *lastReading) addRun(r *run.Run, from, to int64) error {
	switch {
	case r.Last < from || r.First >= to:
	case r.Last >= to:
		l.decoded.Reset()
		if err := l.decoded.Append(r); err != nil {
			return err
		}
		l.setPoints(l.decoded.Between(from, to))
	case r.Times != nil && r.Block == nil:
		l.setPoints(run.Points{Times: r.Times, Values: r.Values})
	default:
		l.found, l.time, l.stored, l.isStored = true, r.Last, r.Keep(), true
	}
	return nil
}

func (l *lastReading) setPoints(p run.Points) {
	if n := len(p.Times); n > 0 {
		l.found, l.time, l.value, l.isStored = true, p.Times[n-1], p.Values[n-1], false
	}
}

// sendLatest passes on the series' last reading in this frame, if it has one.
func (b *Builder) sendLatest(whole bool) error {
	l := &b.last
	switch {
	case !l.found:
		return nil
	case !l.isStored:
	case l.stored.Figures != nil && l.figures.Read(l.stored.Figures):
		l.value = l.figures.Last().Value
	case l.stored.Block == nil && l.stored.Hours != nil:
		hours, _ := l.stored.Hours.Append(make([]block.Summary, 0, usualHours))
		if len(hours) == 0 {
			return errors.New("a block's stored hours are unreadable")
		}
		l.value = hours[len(hours)-1].Last
	default:
		l.decoded.Reset()
		if err := l.decoded.Append(&l.stored); err != nil {
			return err
		}
		l.setPoints(l.decoded)
	}
	if l.found = false; whole && b.stepper != nil {
		b.stepper.AddReading(b.series, l.time, l.value)
		return nil
	}
	var room [8 * pointWords]byte
	b.body = appendPayloadRecord(b.body, b.series, appendWords(room[:0], []int64{l.time}, l.value))
	return nil
}

// Reading returns the current record's point. The digest must be of the kind Latest.
func (r *Reader) Reading() (time int64, value float64) {
	return words(r.payload).integer(0), words(r.payload).float(1)
}
