package digest

import (
	"math"
	"slices"

	"meterline/internal/points/block"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

// registerSight is how many readings on each side of a step are sure to be at hand when it is judged.
const registerSight = 1 << 15

// register turns one meter's readings into growth.
type register struct {
	readings run.Points
	declared declaration
	// booked is the first reading whose step is not yet in any shares.
	booked int
	// afterGuess says that its step is estimated, since the false readings that showed so may have been dropped.
	afterGuess bool
	// elsewhere is nil if the readings are all that the meter has.
	elsewhere *elsewhere
	outage    outage
	// foreign are the steps of a unique id that readings on other feeders close.
	foreign periods
	// work is what its accounts have taken, in a frame's bytes.
	work int
}

// add takes the next reading, unless it is not finite or is no later than the last.
func (r *register) add(time int64, value float64) {
	p := &r.readings
	if n := len(p.Times); finite(value) && (n == 0 || p.Times[n-1] < time) {
		p.Times, p.Values = append(p.Times, time), append(p.Values, value)
	}
}

func (r *register) addAll(p run.Points) {
	if own := &r.readings; len(p.Times) > 0 && (len(own.Times) == 0 || own.Times[len(own.Times)-1] < p.Times[0]) && finite(block.SumOf(p.Values)) {
		own.Times, own.Values = append(own.Times, p.Times...), append(own.Values, p.Values...)
		return
	}
	for i, t := range p.Times {
		r.add(t, p.Values[i])
	}
}

// bookSome bounds the register's memory, by booking the steps that have sight readings after them.
func (r *register) bookSome(s *shares, sight int) {
	if len(r.readings.Times) > 4*sight {
		if r.declared.resets == nil && len(r.declared.exchanges) == 0 {
			r.thinStandstills(s)
		}
		r.book(s, r.readings.Times[max(len(r.readings.Times)-1-sight, 0)])
		spent := max(r.booked-sight, 0)
		r.readings.Discard(spent)
		r.booked -= spent
	}
}

// thinStandstills leaves out readings that say nothing, so that both ends of a long run of false zeros stay in sight.
// It keeps those near a change, and the first and last of each bucket.
func (r *register) thinStandstills(s *shares) {
	times, values, w := r.readings.Times, r.readings.Values, &s.spec.Window
	kept := r.booked + 1
	for i, since := kept, r.booked; i < len(times); i++ {
		if values[i] != values[kept-1] {
			since = i
		}
		amid := i-since > context && i+context < len(times) && !slices.ContainsFunc(values[i:i+context+1], func(v float64) bool { return v != values[i] })
		if amid {
			before, after := times[kept-1], times[i+1]
			if after < w.From || before >= w.To || before >= w.From && after < s.bucketOf(before).to {
				continue
			}
		}
		times[kept], values[kept] = times[i], values[i]
		kept++
	}
	r.readings = cut(r.readings, 0, kept)
}

// book adds to s the steps that begin before a time, and drops the false readings among them.
func (r *register) book(s *shares, until int64) {
	if len(r.readings.Times) == 0 {
		return
	}
	a, w := r.declared.account(r.readings, r.booked, s.inOneBucket), &s.spec.Window
	times := a.Times
	r.work += len(r.readings.Times)/pointsPerByte + a.stops*bytesPerRun
	contested := func(i int) bool { return r.elsewhere != nil && r.elsewhere.touches(times, i) }
	unchecked := r.outage.forgotten || s.spec.HasUniqueIDs() && r.elsewhere != nil && r.elsewhere.blind
	begun, _ := slices.BinarySearch(times, until)
	fresh, guessed := r.booked == 0, -1
	if r.afterGuess {
		guessed = r.booked
	}
	for limit := min(len(times)-1, begun); r.booked < limit; {
		i, end := r.booked, r.booked
		if w.From <= times[i] && times[i] < w.To {
			// Plain steps within a bucket add up to one subtraction.
			to := s.bucketOf(times[i]).to
			if a.verdicts == nil && guessed < i && r.elsewhere == nil && len(r.foreign) == 0 {
				inside, _ := slices.BinarySearch(times[i+1:limit+1], to)
				end += inside
			}
			for end < limit && times[end+1] <= to && a.surelyUse(end) && end != guessed && !contested(end) && !r.isForeign(times[end+1]) {
				end++
			}
		}
		if r.booked = max(end, i+1); end > i {
			s.spread(times[i], times[end], verdict{growth: a.Values[end] - a.Values[i], doubtful: r.outage.around, estimated: unchecked}, false)
		} else if times[i+1] > w.From && times[i] < w.To && !r.isForeign(times[i+1]) {
			v, left, silent := a.verdict(i), true, r.declared.silenceAfter(times, i)
			// What was used before the register began again is not known, and in a silence that may be much.
			v.doubtful = v.doubtful || v.kind == newMeter && silent || r.outage.around
			v.estimated = v.estimated || i == guessed || unchecked
			if silent && !s.inOneBucket(times[i], times[i+1]) {
				h := r.declared.hold(times, i)
				v.paused = h.followed && !h.estimated
			}
			if v.growth != 0 && contested(i) {
				v.unordered = v.kind == inLegs || r.declared.isNet()
				v, left = r.elsewhere.claim(a.Points, i, v)
			}
			if left {
				r.declared.spread(s, readingAt(a.Points, i), readingAt(a.Points, i+1), v, silent)
			}
		}
	}
	r.afterGuess = r.booked == guessed || r.booked+1 < len(times) && a.verdict(r.booked).estimated
	if fresh {
		r.markOutage(s, a.Points, false)
	}
	if until == keys.MaxTime {
		r.markOutage(s, a.Points, true)
	}
	r.foreign = r.foreign.since(before(times[r.booked], 1))
	if rest, _ := slices.BinarySearch(r.readings.Times, times[r.booked]); rest > r.booked {
		r.readings.Discard(rest - r.booked)
		copy(r.readings.Times, times[:r.booked])
		copy(r.readings.Values, a.Values[:r.booked])
	}
}

// isForeign reports whether the reading at a time is on a feeder that was not asked for.
func (r *register) isForeign(time int64) bool {
	return len(r.foreign) > 0 && r.foreign.meet(time-1, time)
}

// maxStoredBytes bounds the blocks of a series that wait to be decoded.
const maxStoredBytes = 1 << 20

// clippedBlock is the points of a block with from <= time < to.
type clippedBlock struct {
	block.Block
	from, to int64
}

// storedRegister is a register whose readings are still in blocks, so that those of the margins can mostly be left there.
type storedRegister struct {
	register
	blocks []clippedBlock
	bytes  int
	// decoded has the blocks that were last asked for. The oldest is replaced next.
	decoded [4]decodedBlock
	oldest  int
}

type decodedBlock struct {
	// start is the block's first byte.
	start *byte
	run.Points
}

func (r *storedRegister) reset(spec *Spec) {
	r.dropBlocks()
	r.readings.Reset()
	if r.register = (register{readings: r.readings}); spec.Absences {
		r.elsewhere = &unknownWhereabouts
	}
}

func (r *storedRegister) dropBlocks() {
	for i := range r.decoded {
		r.decoded[i].start = nil
	}
	clear(r.blocks)
	r.blocks, r.bytes = r.blocks[:0], 0
}

func (r *storedRegister) addBlock(b clippedBlock) {
	r.blocks, r.bytes = append(r.blocks, b), r.bytes+len(b.Block)+8*clipWords
}

// decode gives the blocks' readings to the register.
func (r *storedRegister) decode(s *shares) error {
	for _, b := range r.blocks {
		p, err := r.points(b)
		if err != nil || len(s.list) > MaxRows {
			return err
		}
		r.addAll(p)
		r.bookSome(s, registerSight)
	}
	return nil
}

func (r *storedRegister) points(b clippedBlock) (run.Points, error) {
	for i := range r.decoded {
		if d := &r.decoded[i]; len(b.Block) > 0 && d.start == &b.Block[0] {
			return d.Between(b.from, b.to), nil
		}
	}
	d := &r.decoded[r.oldest]
	d.Reset()
	err := d.Append(&run.Run{Block: b.Block})
	if d.start, r.oldest = nil, (r.oldest+1)%len(r.decoded); err == nil && len(b.Block) > 0 {
		d.start = &b.Block[0]
	}
	return d.Between(b.from, b.to), err
}

// finish keeps the blocks that it needed.
func (r *storedRegister) finish(s *shares) error {
	if len(r.readings.Times) == 0 {
		n := copy(r.blocks, r.needed(&s.spec.Window))
		r.blocks = slices.Delete(r.blocks, n, len(r.blocks))
	}
	err := r.decode(s)
	r.book(s, keys.MaxTime)
	return err
}

// needed leaves out the margins' blocks if they cannot change a verdict in the window. That is so if the rest
// shows a pace and is all use, and every earlier reading is below all the rest, and every later one above.
func (r *storedRegister) needed(w *Window) []clippedBlock {
	first, end := 0, len(r.blocks)
	for i, b := range r.blocks {
		if begins, ends := b.Times(); ends < w.From {
			first = i
		} else if begins >= w.To {
			end = i + 1
			break
		}
	}
	for first > 0 && !r.showsPace(r.blocks[first]) {
		first--
	}
	for end < len(r.blocks) && !r.showsPace(r.blocks[end-1]) {
		end++
	}
	if first == 0 && end == len(r.blocks) {
		return r.blocks
	}
	_, below := extremes(r.blocks[:first])
	low, high := extremes(r.blocks[first:end])
	if above, _ := extremes(r.blocks[end:]); below <= low && high <= above && r.onlyUse(r.blocks[first:end]) {
		return r.blocks[first:end]
	}
	return r.blocks
}

func (r *storedRegister) showsPace(b clippedBlock) bool {
	p, err := r.points(b)
	changes := 0
	for i := 1; i < len(p.Values) && changes < lead; i++ {
		if p.Values[i] != p.Values[i-1] {
			changes++
		}
	}
	return err == nil && changes == lead
}

// onlyUse reports whether every step in some blocks is surely use, as it then is with more in sight too.
func (r *storedRegister) onlyUse(blocks []clippedBlock) bool {
	defer r.readings.Reset()
	for _, b := range blocks {
		p, err := r.points(b)
		if err != nil || len(r.readings.Times) > 4*registerSight {
			return false
		}
		r.addAll(p)
	}
	if onlyRises(r.readings) {
		return true
	}
	if !slices.IsSorted(r.readings.Values) {
		return false
	}
	a := accounts{levels: levelsOf(r.readings)}
	a.findStops()
	return a.stops == nil
}

// extremes are NaN if any value is.
func extremes(blocks []clippedBlock) (low, high float64) {
	low, high = math.Inf(1), math.Inf(-1)
	for _, b := range blocks {
		summary := b.Summary()
		low, high = min(low, summary.Min), max(high, summary.Max)
	}
	return low, high
}
