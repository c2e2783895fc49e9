package digest

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"meterline/internal/points/block"
	"meterline/internal/points/cadence"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

// A record of a total has no rows. Its payload is loads or a Part, mostly as 64-bit words.
const (
	shareWords, pointWords, clipWords = 5, 2, 2
	// The bits of a share's second word.
	reportedBit, estimatedBit                                 = 1, 2
	beginsSilenceBit, endsSilenceBit, onlySilenceBit, vastBit = 4, 8, 16, 32
	// These bits of a load's flags say that a figure is left out. Its least and greatest are then its sum, and as many held as are counted.
	oneFigureBit, allHeldBit, loadFlagBits = 1, 2, 2
	// totalTag begins the key of some loads. The rest is a series key, in which the ids that are added over are empty.
	totalTag = 0xff
	// silencesTag comes between those two if each load is followed by its silences.
	silencesTag = 0xfe
	// coverageTag comes next if each load ends with its coverage. Since version 6.
	coverageTag = 0xfd
)

// overflowKey is the key of the only record in a frame whose total would be more than MaxRows.
var overflowKey = []byte{totalTag, totalTag}

func appendWords(dst []byte, integers []int64, floats ...float64) []byte {
	for _, n := range integers {
		dst = binary.LittleEndian.AppendUint64(dst, uint64(n))
	}
	for _, f := range floats {
		dst = binary.LittleEndian.AppendUint64(dst, math.Float64bits(f))
	}
	return dst
}

type words []byte

func (w words) integer(i int) int64 { return int64(binary.LittleEndian.Uint64(w[8*i:])) }
func (w words) float(i int) float64 { return math.Float64frombits(uint64(w.integer(i))) }

// loadLayout says which of a load's optional parts a record has.
type loadLayout struct{ silences, coverage bool }

func layoutOf(loads []Load) (layout loadLayout) {
	for i := range loads {
		layout.silences, layout.coverage = layout.silences || loads[i].silences != silences{}, layout.coverage || loads[i].coverage.measured
	}
	return layout
}

// appendTags appends the start of such a record's key.
func (layout loadLayout) appendTags(key []byte) []byte {
	if key = append(key, totalTag); layout.silences {
		key = append(key, silencesTag)
	}
	if layout.coverage {
		key = append(key, coverageTag)
	}
	return key
}

func appendLoads(dst []byte, loads []Load, layout loadLayout) []byte {
	var last, step int64
	for _, l := range loads {
		sum := math.Float64bits(l.Sum)
		oneFigure, allHeld := math.Float64bits(l.Min) == sum && math.Float64bits(l.Max) == sum, l.Held == float64(l.Count)
		dst, last, step = binary.AppendVarint(dst, l.Start-last-step), l.Start, l.Start-last
		dst = binary.AppendUvarint(dst, uint64(l.Count))
		dst = binary.AppendUvarint(dst, uint64(l.Estimated<<loadFlagBits|oneIf(oneFigure)*oneFigureBit|oneIf(allHeld)*allHeldBit))
		if dst = appendWords(dst, nil, l.Sum); !oneFigure {
			dst = appendWords(dst, nil, l.Min, l.Max)
		}
		if !allHeld {
			dst = appendWords(dst, nil, l.Held)
		}
		if layout.silences {
			for _, n := range [...]uint32{l.silences.begun, l.silences.ended, l.silences.only} {
				dst = binary.AppendUvarint(dst, uint64(n))
			}
		}
		if c := l.coverage; layout.coverage {
			short := c.parts != float64(c.meters)
			if dst = binary.AppendUvarint(dst, uint64(c.meters)<<1|uint64(oneIf(short))); short {
				dst = appendWords(dst, nil, c.parts)
			}
		}
	}
	return dst
}

// eachLoad reports whether a payload is sound.
func eachLoad(rest []byte, layout loadLayout, take func(Load)) (sound bool) {
	sound = true
	number := func() uint64 {
		n, width := binary.Uvarint(rest)
		sound, rest = sound && width > 0, rest[max(width, 0):]
		return n
	}
	figure := func() (x float64) {
		if sound = sound && len(rest) >= 8; sound {
			x, rest = words(rest).float(0), rest[8:]
		}
		return x
	}
	for last, step := int64(0), int64(0); sound && len(rest) > 0; {
		change, count, flags := number(), number(), number()
		step += int64(change>>1) ^ -int64(change&1)
		last += step
		l := Load{Start: last, Count: int(count), Estimated: int(flags >> loadFlagBits), Sum: figure(), Held: float64(count)}
		if l.Min, l.Max = l.Sum, l.Sum; flags&oneFigureBit == 0 {
			l.Min, l.Max = figure(), figure()
		}
		if flags&allHeldBit == 0 {
			l.Held = figure()
		}
		if layout.silences {
			l.silences = silences{uint32(number()), uint32(number()), uint32(number())}
		}
		if layout.coverage {
			n := number()
			if l.coverage = (coverage{float64(n >> 1), int32(n >> 1), true}); n&1 != 0 {
				l.coverage.parts = figure()
			}
		}
		take(l)
	}
	return sound
}

// AppendLoads appends those of the current record, which must be a channel's totals.
func (r *Reader) AppendLoads(dst []Load) []Load {
	_, layout, _ := r.totalKey()
	eachLoad(r.payload, layout, func(l Load) { dst = append(dst, l) })
	return dst
}

// Clone returns one that outlasts its frame.
func (p *Part) Clone() Part {
	clone := func(p run.Points) run.Points {
		return run.Points{Times: slices.Clone(p.Times), Values: slices.Clone(p.Values)}
	}
	blocks := slices.Clone(p.blocks)
	for i := range blocks {
		blocks[i].Block = slices.Clone(blocks[i].Block)
	}
	return Part{Head: clone(p.Head), Shares: slices.Clone(p.Shares), Tail: clone(p.Tail), blocks: blocks}
}

func appendPart(dst []byte, p *Part) []byte {
	for _, points := range []run.Points{p.Head, p.Tail} {
		dst = appendWords(binary.AppendUvarint(dst, uint64(len(points.Times))), points.Times, points.Values...)
	}
	dst = binary.AppendUvarint(dst, uint64(len(p.blocks)))
	for _, b := range p.blocks {
		dst = append(appendWords(dst, []int64{b.from, b.to}), b.Block...)
	}
	for _, s := range p.Shares {
		bits := oneIf(s.Reported)*reportedBit | oneIf(s.Estimated)*estimatedBit |
			oneIf(s.silences.begun > 0)*beginsSilenceBit | oneIf(s.silences.ended > 0)*endsSilenceBit | oneIf(s.silences.only > 0)*onlySilenceBit
		area := s.Area + s.vast*vastUnit
		if s.vast != 0 {
			bits, area = bits|vastBit, s.Area/vastUnit+s.vast
		}
		dst = appendWords(dst, []int64{s.Start, int64(bits)}, area, s.Covered, s.Length)
	}
	return dst
}

func (w words) share() Share {
	has := func(bit int64) bool { return w.integer(1)&bit != 0 }
	count := func(bit int64) uint32 { return uint32(oneIf(has(bit))) }
	s := Share{Start: w.integer(0), Reported: has(reportedBit), Estimated: has(estimatedBit), Area: w.float(2), Covered: w.float(3), Length: w.float(4)}
	if s.silences = (silences{count(beginsSilenceBit), count(endsSilenceBit), count(onlySilenceBit)}); has(vastBit) {
		s.Area, s.vast = 0, s.Area
	}
	return s
}

// ReadPart sets p to the current record, which must be of a series in a total. It reports whether that is sound.
func (r *Reader) ReadPart(p *Part) bool {
	rest := r.payload
	for _, points := range []*run.Points{&p.Head, &p.Tail} {
		items, later, ok := cutCounted(rest, 8*pointWords)
		n := len(items) / (8 * pointWords)
		points.Reset()
		for i := range n {
			points.Times, points.Values = append(points.Times, words(items).integer(i)), append(points.Values, words(items).float(n+i))
		}
		if rest = later; !ok || n > cadence.PauseContext || !ascends(points.Times, func(t int64) int64 { return t }) {
			return false
		}
	}
	rest, ok := p.readBlocks(rest)
	p.Shares = p.Shares[:0]
	for w := words(rest); len(w) >= 8*shareWords; w = w[8*shareWords:] {
		p.Shares = append(p.Shares, w.share())
	}
	return ok && len(rest)%(8*shareWords) == 0 && ascends(p.Shares, func(s Share) int64 { return s.Start })
}

func (p *Part) readBlocks(b []byte) (rest []byte, ok bool) {
	n, width := binary.Uvarint(b)
	if p.blocks = p.blocks[:0]; width <= 0 {
		return nil, false
	}
	for rest = b[width:]; n > 0 && len(rest) >= 8*clipWords; n-- {
		stored, later, err := block.Cut(rest[8*clipWords:])
		from, to := words(rest).integer(0), words(rest).integer(1)
		if err != nil || stored.Verify() != nil || from > to {
			return nil, false
		}
		p.blocks, rest = append(p.blocks, clippedBlock{Block: stored, from: from, to: to}), later
	}
	return rest, n == 0
}

func ascends[T any](list []T, time func(T) int64) bool {
	for i := 1; i < len(list); i++ {
		if time(list[i]) <= time(list[i-1]) {
			return false
		}
	}
	return true
}

func (r *Reader) totalKey() (series []byte, layout loadLayout, ok bool) {
	series, ok = bytes.CutPrefix(r.key, []byte{totalTag})
	series, layout.silences = bytes.CutPrefix(series, []byte{silencesTag})
	series, layout.coverage = bytes.CutPrefix(series, []byte{coverageTag})
	return series, layout, ok
}

// Total returns the names of a total, if the current record holds its loads and not a series.
func (r *Reader) Total() (name keys.Series, ok bool) {
	key, _, ok := r.totalKey()
	if ok {
		name, _ = keys.ParseSeries(key) // checked with its frame
	}
	return name, ok
}

// Overflowed reports whether the current record stands for a total of more than MaxRows.
func (r *Reader) Overflowed() bool { return slices.Equal(r.key, overflowKey) }

// soundInTotal checks the current record of a total.
func (r *Reader) soundInTotal(covered keys.Span) bool {
	if key, layout, total := r.totalKey(); total {
		return r.Overflowed() || keys.CheckSeries(key) == nil && len(r.rows) == 0 && eachLoad(r.payload, layout, func(Load) {})
	}
	return len(r.rows) == 0 && r.within(covered) && r.ReadPart(new(Part))
}
