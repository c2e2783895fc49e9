package digest

import (
	"cmp"
	"slices"

	"meterline/internal/points/block"
	"meterline/internal/points/cadence"
	"meterline/internal/points/run"
)

// Part is a stretch of a series that goes on in another frame. The holds near its
// ends depend on readings beyond them, so it has those ends as readings.
type Part struct {
	// Head is its first readings, unless the series begins with it.
	Head run.Points
	// Shares come from all the readings between.
	Shares []Share
	// Tail is its last readings, unless Head has them all.
	Tail run.Points
	// blocks takes the place of those in an increase, where readings any distance away may show a step to be false.
	blocks []clippedBlock
}

// Integrator works out what a series gives to a total. Values that are not finite count as missed readings.
type Integrator struct {
	Spreader
	// recent is the latest readings, of which those before done are in shares.
	recent run.Points
	done   int
	// cut says that earlier readings are elsewhere, and then head is the first ones here.
	cut  bool
	head run.Points
	// beyond counts the readings after the window.
	beyond int

	// earlier is blocks before the window, of which only the last few readings will be needed.
	earlier []run.Run
	skimmer skimmer
	decoded run.Points

	// register takes the place of all those in an increase.
	register storedRegister
	err      error
}

// NewIntegrator returns an Integrator for one series after another.
func NewIntegrator(spec *Spec) *Integrator {
	g := &Integrator{Spreader: Spreader{Spec: spec}}
	g.Reset()
	return g
}

// Reset starts another series.
func (g *Integrator) Reset() { g.begin(false) }

func (g *Integrator) begin(cut bool) {
	g.recent.Reset()
	g.head.Reset()
	g.register.reset(g.Spec)
	clear(g.earlier)
	g.skimmer.held, g.skimmer.holds, g.skimmer.known = run.Run{}, false, false
	g.List, g.earlier, g.done, g.beyond, g.err = g.List[:0], g.earlier[:0], 0, 0, nil
	if g.cut = cut; cut {
		g.done = cadence.PauseReach
	}
}

// addRun takes those points of the series' next run with from <= time < to. It keeps r's block until settle.
// It reports whether it has made do with the run's figures.
func (g *Integrator) addRun(r *run.Run, from, to int64) (skimmed bool, err error) {
	if g.beyond >= cadence.PauseLead {
		return false, nil
	}
	if g.Spec.Increase {
		return g.register.addRun(r, from, to, &g.Spreader)
	}
	if r.Figures != nil || g.skimmer.known {
		if skimmed, err = g.skim(r, from, to); skimmed || err != nil {
			return skimmed, err
		}
	}
	if (r.Block != nil || r.Source != nil) && r.Last < g.Spec.Window.From {
		g.earlier = append(g.earlier, r.Keep())
		return false, nil
	}
	if err := cmp.Or(r.Load(), g.takeEarlier(from, to)); err != nil {
		return false, err
	}
	return false, g.addLoaded(r, from, to)
}

func (g *Integrator) addLoaded(r *run.Run, from, to int64) error {
	w, p := &g.Spec.Window, &g.recent
	switch plain := r.Block != nil && !g.wantsHead() && from <= r.First && r.Last < to && r.Block.HasOnlyDecimals(); {
	case plain && w.From <= r.First && r.Last < w.To:
		if err := p.Append(r); err != nil || len(p.Times) < heldReadings {
			return err
		}
		g.advance()
	case plain && w.To <= r.First && !g.cut && cadence.AreSurelyFollowed(p.Times[max(len(p.Times)-cadence.PauseLead-cadence.Reach, 0):], r.First):
		// Its value counts for nothing, and no reading after it can change a hold.
		p.Times, p.Values, g.beyond = append(p.Times, r.First), append(p.Values, 0), cadence.PauseLead
	default:
		return g.decode(r, from, to)
	}
	return nil
}

// heldReadings fit the processor's nearest cache.
const heldReadings = 1536

func (g *Integrator) wantsHead() bool { return g.cut && len(g.head.Times) < cadence.PauseContext }

func (g *Integrator) decode(r *run.Run, from, to int64) error {
	g.decoded.Reset()
	err := g.decoded.Append(r)
	inside := g.decoded.Between(from, to)
	g.Add(inside.Times, inside.Values)
	return err
}

// settle takes what is needed of the blocks that it has kept.
func (g *Integrator) settle(from, to int64) error {
	return cmp.Or(g.takeEarlier(from, to), g.takeHeld(from, to))
}

func (g *Integrator) takeEarlier(from, to int64) error {
	blocks := g.earlier
	if len(blocks) == 0 {
		return nil
	}
	g.earlier = g.earlier[:0]
	defer clear(blocks)
	// The last block or two nearly always have enough.
	for n := 1; ; n *= 2 {
		g.decoded.Reset()
		for i := max(len(blocks)-n, 0); i < len(blocks); i++ {
			if err := g.decoded.Append(&blocks[i]); err != nil {
				return err
			}
		}
		if last := g.decoded.Between(from, to); n >= len(blocks) || lastFinite(last.Values, cadence.PauseLead) > 0 {
			g.Add(last.Times, last.Values)
			return nil
		}
	}
}

// lastFinite returns where the last n finite values begin, or 0 if there are fewer.
func lastFinite(values []float64, n int) (at int) {
	if at = max(len(values)-n, 0); run.Finite(block.SumOf(values[at:])) {
		return at
	}
	for at = len(values); at > 0 && n > 0; at-- {
		if run.Finite(values[at-1]) {
			n--
		}
	}
	return at
}

// Add takes the next points of a load.
func (g *Integrator) Add(times []int64, values []float64) {
	first, _ := slices.BinarySearch(times, g.Spec.Window.From)
	end, _ := slices.BinarySearch(times, g.Spec.Window.To)
	if n := min(len(times)-end, cadence.PauseLead-g.beyond); run.Finite(block.SumOf(values[end : end+n])) {
		end, g.beyond = end+n, g.beyond+n
	}
	for ; end < len(times) && g.beyond < cadence.PauseLead; end++ {
		if run.Finite(values[end]) {
			g.beyond++
		}
	}
	first = lastFinite(values[:first], cadence.PauseLead)
	r, had := &g.recent, len(g.recent.Times)
	r.Times, r.Values = append(r.Times, times[first:end]...), append(r.Values, values[first:end]...)
	if !run.Finite(block.SumOf(r.Values[had:])) {
		r.Times, r.Values = r.Times[:had], r.Values[:had]
		for i := first; i < end; i++ {
			if run.Finite(values[i]) {
				r.Times, r.Values = append(r.Times, times[i]), append(r.Values, values[i])
			}
		}
	}
	if n := min(cadence.PauseContext-len(g.head.Times), len(r.Times)-had); g.cut {
		g.head.Times, g.head.Values = append(g.head.Times, r.Times[had:had+n]...), append(g.head.Values, r.Values[had:had+n]...)
	}
	if len(r.Times) >= heldReadings {
		g.advance()
	}
}

// advance adds the holds that no later reading can change, and drops the readings that no other hold depends on.
func (g *Integrator) advance() {
	if n := len(g.recent.Times); n-cadence.PauseLead > g.done {
		g.addHolds(n - cadence.PauseLead)
		spent := max(n-cadence.PauseContext, 0)
		g.recent.Discard(spent)
		g.done -= spent
	}
}

// addHolds adds the recent readings before limit to the shares.
func (g *Integrator) addHolds(limit int) {
	first := g.done
	g.done = limit
	times, values, w := g.recent.Times, g.recent.Values, &g.Spec.Window
	followed, rule := min(limit, len(times)-1), g.register.Declared.Interval
	begun, _ := slices.BinarySearch(times, w.From)
	noStrays := len(g.register.Declared.Strays) == 0
	for i := max(first, begun-1); i < limit && times[i] < w.To && len(g.List) <= MaxRows; i++ {
		if noStrays && cadence.Reach <= i && i < followed && times[i] >= w.From {
			if i += g.AddSteady(times[i:followed+1], values[i:followed], rule.SteadyBand(times[i-cadence.Reach:i+1])); i == limit {
				return
			}
		}
		if noStrays && rule == 0 && cadence.Reach <= i && i+1 == len(times) && times[i] < w.Now && uint64(times[i]-times[i-cadence.Reach]) <= cadence.LongestInterval {
			// A live meter's last reading surely holds for the rest of the window, unless the next is overdue. A slow one's hold may be only assumed.
			if h := cadence.HoldAtMost(times, i, rule.SteadyBand(times[i-cadence.Reach:]).Longest()); h.Lapsed(times[i]).End > min(w.To, w.Now) {
				g.AddHold(times[i], values[i], h)
				return
			}
		}
		if i+1 == len(times) || times[i+1] > w.From {
			h := g.register.Declared.Hold(times, i)
			g.AddHold(times[i], values[i], h)
			g.MarkSilence(rule, times[i], h, cadence.NextAfter(times, i))
		}
	}
}

// part returns the series so far, for another Integrator to go on with. It is valid until the next call.
func (g *Integrator) part() Part {
	if g.Spec.Increase {
		g.err = cmp.Or(g.err, g.register.loadAll())
		return Part{blocks: g.register.blocks}
	}
	if g.advance(); g.wantsHead() {
		return Part{Head: g.head}
	}
	return Part{Head: g.head, Shares: g.List, Tail: g.recent}
}

// DoubtSilences says that the series' meter may have been on feeders that are not read.
func (g *Integrator) DoubtSilences() { g.register.Elsewhere = &UnknownWhereabouts }

// NoteForgotten says that the series is among those of a keeper's Spec.Forgotten.
func (g *Integrator) NoteForgotten() { g.register.Outage.Forgotten = true }

// NoteSeries takes the series' key.
func (g *Integrator) NoteSeries(key string) {
	g.register.Outage.Note(&g.Spec.Outages, key)
	if g.register.Declared = g.Spec.DeclarationOf(key); g.Spec.HasForgotten(key) {
		g.NoteForgotten()
	}
}

// AddPart takes the next stretch of the series.
func (g *Integrator) AddPart(p *Part) {
	if r := &g.register; g.Spec.Increase {
		for _, b := range p.blocks {
			b.Block = slices.Clone(b.Block) // its frame is given back
			r.addBlock(b)
		}
		if r.bytes > maxStoredBytes {
			g.err = cmp.Or(g.err, r.decode(r.blocks, &g.Spreader))
			r.dropBlocks()
		}
		return
	}
	g.Add(p.Head.Times, p.Head.Values)
	g.advance()
	if g.join(p.Shares); len(p.Tail.Times) > 0 {
		r := &g.recent
		r.Times, r.Values = append(r.Times[:0], p.Tail.Times...), append(r.Values[:0], p.Tail.Values...)
		g.done = max(len(r.Times)-cadence.PauseLead, 0)
	}
}

// Overflowed reports whether the series has given more than MaxRows shares.
func (g *Integrator) Overflowed() bool { return len(g.List) > MaxRows }

// Finish ends the series. Its shares are valid until Reset, and are not all there if they are more than MaxRows.
func (g *Integrator) Finish() []Share {
	if g.Spec.Increase {
		g.err = cmp.Or(g.err, g.register.finish(&g.Spreader))
	} else {
		g.addHolds(len(g.recent.Times))
	}
	return g.List
}

// Err says why some of the series' readings could not be decoded.
func (g *Integrator) Err() error { return g.err }
