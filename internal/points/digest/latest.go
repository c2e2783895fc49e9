package digest

import (
	"errors"

	"meterline/internal/points/block"
	"meterline/internal/points/run"
)

// lastReading follows a series' runs, and decodes only the last.
type lastReading struct {
	found bool
	time  int64
	// The value is the last of block or of hours, if one is set.
	value   float64
	block   block.Block
	hours   block.Hours
	decoded run.Points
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
		l.found, l.time, l.block, l.hours = true, r.Last, r.Block, r.Hours
	}
	return nil
}

func (l *lastReading) setPoints(p run.Points) {
	if n := len(p.Times); n > 0 {
		l.found, l.time, l.value, l.block, l.hours = true, p.Times[n-1], p.Values[n-1], nil, nil
	}
}

// sendLatest passes on the series' last reading in this frame, if it has one.
func (b *Builder) sendLatest(whole bool) error {
	l := &b.last
	switch {
	case !l.found:
		return nil
	case l.block != nil:
		l.decoded.Reset()
		if err := l.decoded.Append(&run.Run{Block: l.block}); err != nil {
			return err
		}
		l.setPoints(l.decoded)
	case l.hours != nil:
		hours, _ := l.hours.Append(make([]block.Summary, 0, usualHours))
		if len(hours) == 0 {
			return errors.New("a block's stored hours are unreadable")
		}
		l.value, l.hours = hours[len(hours)-1].Last, nil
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
