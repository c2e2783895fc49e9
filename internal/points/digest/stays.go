package digest

import (
	"cmp"

	"meterline/internal/points/block"
	"meterline/internal/points/cadence"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
	"meterline/internal/points/timeline"
)

// No keeper can add up a meter that has changed feeder, as each has only its stays on one. It sends those, without the days of readings that lie beyond their flanks.

// briefStay is the most readings of a register that are sent whole. Another feeder's step may span them all, and is judged by their number.
const briefStay = 4096

// stayWords begin a record's payload, and its blocks follow.
const stayWords = 2

// addToStays is Builder.Add for that kind.
func (b *Builder) addToStays(r *run.Run) {
	kept := keptBlockOf(r)
	size := cmp.Or(len(kept.Block), kept.Count())
	if w := &b.spec.Window; r.Last < w.From || r.First >= w.To {
		size /= storedBytesPerByte
	}
	b.trimmer.blocks, b.work = append(b.trimmer.blocks, kept), b.work+bytesPerRun+size
}

func (b *Builder) sendStays() error {
	t, points := &b.trimmer, 0
	defer t.reset()
	for i := range t.blocks {
		points += t.blocks[i].Count()
	}
	from, to, whole := b.from, b.to, timeline.Period{From: keys.MinTime, To: keys.MaxTime}
	if t.Flanks, t.rising = (Flanks{From: b.spec.Window.From, To: b.spec.Window.To, Readings: cadence.PauseLead}), b.spec.Increase; !t.rising || points > briefStay {
		from, to = t.narrow(from, to)
	}
	if from > b.from {
		whole.From = from
	}
	if to < b.to {
		whole.To = to
	}
	t.body = appendWords(t.body[:0], []int64{whole.From, whole.To})
	for i := range t.blocks {
		r := &t.blocks[i]
		if r.Last < from || r.First >= to {
			continue
		} else if err := r.Load(); err != nil {
			return err
		}
		// It pays to pack a block anew if most of it is not needed.
		if 4*r.CountBetween(from, to) > r.Count() {
			t.body = append(t.body, r.Block...)
			continue
		}
		t.decoded.Reset()
		if err := t.decoded.Append(r); err != nil {
			return err
		}
		if p := t.decoded.Between(from, to); len(p.Times) > 0 {
			t.body = block.Append(t.body, p.Times, p.Values)
		}
	}
	b.body = appendPayloadRecord(b.body, b.series, t.body)
	return nil
}

// Stays returns the blocks of the current record, end to end, and the times of which they lack nothing that was asked for. Only those count.
// The digest must be of that kind.
func (r *Reader) Stays() (blocks []byte, whole timeline.Period) {
	return r.payload[8*stayWords:], timeline.Period{From: words(r.payload).integer(0), To: words(r.payload).integer(1)}
}

func (r *Reader) hasStays() bool {
	if len(r.rows) > 0 || len(r.payload) < 8*stayWords {
		return false
	}
	rest, whole := r.Stays()
	for len(rest) > 0 {
		stored, later, err := block.Cut(rest)
		if rest = later; err != nil || stored.Verify() != nil {
			return false
		}
	}
	return whole.From <= whole.To
}
