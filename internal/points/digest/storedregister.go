package digest

import (
	"math"

	"meterline/internal/points/block"
	"meterline/internal/points/cadence"
	"meterline/internal/points/estimator"
	"meterline/internal/points/figures"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

// maxStoredBytes bounds the blocks of a series that wait to be decoded.
const maxStoredBytes = 1 << 20

// A block with figures is sent only if the frame cuts its series, so it counts for a part of its bytes. Such a frame still fits maxTotalBytes.
const unreadShareOfBytes = 4

// clippedBlock is the points of a block with from <= time < to.
type clippedBlock struct {
	block.Block
	from, to int64
	// use is set if its figures show only use. Block may then be nil, until it is loaded.
	use *storedUse
}

// storedRegister is a register whose readings are still in blocks, so that those of the margins can mostly be left there.
type storedRegister struct {
	Register
	blocks []clippedBlock
	bytes  int
	// aside is a block that is looked at by itself.
	aside   run.Points
	figures figures.Figures
}

func (r *storedRegister) reset(spec *Spec) {
	r.dropBlocks()
	r.Readings.Reset()
	if r.Register = (Register{Readings: r.Readings}); spec.Absences {
		r.Elsewhere = &UnknownWhereabouts
	}
}

func (r *storedRegister) dropBlocks() {
	clear(r.blocks)
	r.blocks, r.bytes = r.blocks[:0], 0
}

func (r *storedRegister) addBlock(b clippedBlock) {
	size := len(b.Block)
	if b.use != nil {
		size = b.use.bytes / unreadShareOfBytes
	}
	r.blocks, r.bytes = append(r.blocks, b), r.bytes+size+8*clipWords
}

// decode gives some blocks' readings to the register.
func (r *storedRegister) decode(blocks []clippedBlock, s *Spreader) error {
	for _, b := range blocks {
		if _, err := r.take(b); err != nil || len(s.List) > MaxRows {
			return err
		}
		r.BookSome(s, RegisterSight)
	}
	return nil
}

// take adds a block's readings, which it mostly decodes in place. It returns their values, which are valid until the next call.
func (r *storedRegister) take(b clippedBlock) (values []float64, err error) {
	if err := b.load(); err != nil {
		return nil, err
	}
	own, had := &r.Readings, len(r.Readings.Times)
	if own.Times, own.Values, err = b.Decode(own.Times, own.Values); err != nil {
		return nil, err
	}
	fresh := own.Cut(had, len(own.Times))
	if first, last := fresh.Times[0], fresh.Times[len(fresh.Times)-1]; b.from <= first && last < b.to && (had == 0 || own.Times[had-1] < first) && b.HasOnlyDecimals() {
		return fresh.Values, nil
	}
	*own = own.Cut(0, had)
	r.AddAll(fresh.Between(b.from, b.to)) // which only moves them down
	return own.Values[had:], nil
}

// finish leaves the margins' blocks undecoded if they cannot change a verdict in the window. That is so if the rest
// shows a pace and is all use, and every earlier reading is below all the rest, and every later one above.
func (r *storedRegister) finish(s *Spreader) error {
	rest := r.blocks
	if len(r.Readings.Times) == 0 {
		if skipped := r.skippable(&s.Spec.Window); skipped != nil && r.finishBy(skipped, s) {
			return nil
		}
		first, end, sound := r.takeMiddle(&s.Spec.Window)
		switch {
		case !sound:
			r.Readings.Reset()
		case first == 0 && end == len(r.blocks):
			rest = nil
		case !estimator.OnlyUse(r.Readings) || !r.liesBetween(r.blocks[:first], r.blocks[end:]):
			if rest = r.blocks[end:]; first > 0 {
				r.Readings.Reset()
				rest = r.blocks
			}
		case r.Declared.SaysNothing() && r.firstAhead(s.Spec) == 0:
			r.bookBy(estimator.Account{Points: r.Readings}, s, keys.MaxTime)
			return nil
		default:
			rest = nil
		}
	}
	err := r.decode(rest, s)
	r.Book(s, keys.MaxTime)
	return err
}

// takeMiddle takes the blocks from the last before a window to the first after it, and on to one on each side that shows a pace.
// It gives up if they are too long to judge at once, or one cannot be decoded.
func (r *storedRegister) takeMiddle(w *Window) (first, end int, sound bool) {
	end = len(r.blocks)
	for i, b := range r.blocks {
		if begins, ends := b.times(); ends < w.From {
			first = i
		} else if begins >= w.To {
			end = i + 1
			break
		}
	}
	for i := first; i < end; i++ {
		values, err := r.take(r.blocks[i])
		switch {
		case err != nil || len(r.Readings.Times) > 4*RegisterSight:
			return first, end, false
		case i == first && first > 0 && !showsPace(values):
			for first--; first > 0 && !r.showsPace(r.blocks[first]); {
				first--
			}
			r.Readings.Reset()
			i = first - 1
		case i+1 == end && end < len(r.blocks) && !showsPace(values):
			end++
		}
	}
	return first, end, true
}

func (r *storedRegister) showsPace(b clippedBlock) bool {
	r.aside.Reset()
	return b.load() == nil && r.aside.Append(&run.Run{Block: b.Block}) == nil && showsPace(r.aside.Between(b.from, b.to).Values)
}

func showsPace(values []float64) bool {
	changes := 0
	for i := 1; i < len(values) && changes < cadence.Lead; i++ {
		changes += oneIf(values[i] != values[i-1])
	}
	return changes == cadence.Lead
}

// liesBetween reports whether the readings, which never fall, are above all of some blocks and below all of others.
func (r *storedRegister) liesBetween(earlier, later []clippedBlock) bool {
	_, below := extremes(earlier)
	above, _ := extremes(later)
	return below <= r.Readings.Values[0] && r.Readings.Values[len(r.Readings.Values)-1] <= above
}

// extremes are NaN if any value is.
func extremes(blocks []clippedBlock) (low, high float64) {
	low, high = math.Inf(1), math.Inf(-1)
	for _, b := range blocks {
		if b.use != nil {
			low, high = min(low, b.use.first.Value), max(high, b.use.last.Value)
			continue
		}
		summary := b.Summary()
		low, high = min(low, summary.Min), max(high, summary.Max)
	}
	return low, high
}
