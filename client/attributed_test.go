package client_test

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/points/attribute"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/points/plan/naive"
)

// A town's meters are read at the start of every slot. They move, share ids and change their tariffs.
const townSlot, townSlots = 15 * time.Minute, 200

var townFeeders, tariffs = []string{"1", "2", "3", "4"}, []string{"", "a", "b", "c"}

func slotTime(slot int) int64 { return planDay + int64(slot)*int64(townSlot) }

// house is one real meter.
type house struct {
	id string
	// feeders has that of each slot, kw its load then, and kwh its register.
	feeders []string
	kw, kwh []float64
}

type town struct {
	t      *testing.T
	r      *rand.Rand
	db     *client.Client
	ids    client.IDs
	houses []house
	rows   []attribute.Row
	// ordinary says that nothing needs a guess: every change is at a reading, and no two meters share an id unless that is declared.
	ordinary bool
	// onSlots has every change at a reading even so.
	onSlots bool
}

func pickOf[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

func newTown(t *testing.T, seed uint64) *town {
	w := &town{t: t, r: rand.New(rand.NewPCG(seed, 0)), ids: []client.IDs{client.IDsUndeclared, client.IDsUnique, client.IDsPerFeeder}[seed%3], ordinary: seed/3%2 == 0}
	return w.fill()
}

func (w *town) fill() *town {
	t := w.t
	f, db := startWithIDs(t, w.ids)
	w.db = db
	f.Shape(pickOf(w.r, 7, 60), pickOf(w.r, 1500, 1<<20))
	for meter := range pickOf(w.r, 3, 6, 24) {
		id, feeders := fmt.Sprint(meter), slices.Clone(townFeeders)
		w.r.Shuffle(len(feeders), func(i, k int) { feeders[i], feeders[k] = feeders[k], feeders[i] })
		hasNamesakes := w.ids == client.IDsPerFeeder || w.ids == client.IDsUndeclared && !w.ordinary
		if w.r.IntN(5) == 0 { // an undeclared namesake's writes would replace such readings
			feeders[0], hasNamesakes = "", w.ids == client.IDsPerFeeder
		}
		switch w.r.IntN(3) {
		case 0:
			w.build(f, id, feeders[0])
		case 1:
			w.build(f, id, feeders[0], feeders[1], feeders[2*w.r.IntN(2)])
		default:
			if w.build(f, id, feeders[0], feeders[1]); hasNamesakes {
				w.build(f, id, feeders[2])
			}
		}
		w.drawRows(id, feeders[:3])
		if w.r.IntN(3) == 0 {
			f.Split(keys.Key{Series: keys.Series{Feeder: feeders[0], Meter: id, Channel: "kw"}.Key(), Time: slotTime(w.r.IntN(townSlots))})
		}
	}
	w.rows = append(w.rows, attribute.Row{Meter: "unread", Values: []string{"a"}})
	w.loadRows()
	return w
}

// build gives a new meter readings on some feeders in turn. With ids per feeder it stays on the first.
func (w *town) build(f *fake, id string, stays ...string) {
	h, register := house{id: id}, float64(1000*(1+len(w.houses)))
	moves := []int{40 + w.r.IntN(50), 100 + w.r.IntN(50)}
	for slot := range townSlots {
		stay, _ := slices.BinarySearch(moves, slot+1)
		if w.ids == client.IDsPerFeeder {
			stay = 0
		}
		kw := float64(4 + len(w.houses) + w.r.IntN(3))
		if w.onSlots {
			kw += float64(2 * len(w.houses)) // a namesake's equal value would be taken for a copy
		}
		h.feeders, h.kw, h.kwh, register = append(h.feeders, stays[min(stay, len(stays)-1)]), append(h.kw, kw), append(h.kwh, register), register+kw/4
	}
	for first, end := 0, 0; first < townSlots; first = end {
		for end < townSlots && h.feeders[end] == h.feeders[first] {
			end++
		}
		count := end - first
		if end < townSlots && h.feeders[first] != "" && h.feeders[end] != "" {
			count += w.r.IntN(2) // the old feeder may have the changeover's reading too
		}
		for channel, values := range map[string][]float64{"kw": h.kw, "kwh": h.kwh} {
			f.loadEvery(keys.Series{Feeder: h.feeders[first], Meter: id, Channel: channel}, slotTime(first), townSlot, count, func(i int) float64 { return values[first+i] })
		}
	}
	w.houses = append(w.houses, h)
}

func (w *town) drawRows(id string, feeders []string) {
	byFeeder := w.r.IntN(2) == 0
	for range w.r.IntN(5) {
		row := attribute.Row{Meter: id, Values: []string{pickOf(w.r, tariffs...)}}
		if byFeeder && w.r.IntN(4) > 0 {
			row.Feeder = pickOf(w.r, feeders...)
		}
		if w.r.IntN(3) > 0 {
			if row.From = time.Unix(0, slotTime(pickOf(w.r, 100, w.r.IntN(townSlots), 60+w.r.IntN(30)))); !w.ordinary && !w.onSlots {
				row.From = row.From.Add(time.Duration(w.r.IntN(3)) * 4 * time.Minute)
			}
		}
		w.rows = append(w.rows, row)
		if !row.From.IsZero() && w.r.IntN(2) == 0 { // the change is soon undone
			back := w.tariffOf(keys.Series{Feeder: row.Feeder, Meter: id}, row.From.UnixNano()-1)
			w.rows = append(w.rows, attribute.Row{Meter: id, Feeder: row.Feeder, From: row.From.Add(time.Duration(1+w.r.IntN(8)) * townSlot), Values: []string{back}})
		}
	}
}

func (w *town) loadRows() {
	_, err := w.db.LoadAttributes(w.t.Context(), client.AttributeTable{Names: []string{"tariff"}, Rows: func(yield func(attribute.Row, error) bool) {
		_ = slices.ContainsFunc(w.rows, func(row attribute.Row) bool { return !yield(row, nil) })
	}})
	must(w.t, err)
}

// tariffOf is what the manual says holds.
func (w *town) tariffOf(name keys.Series, at int64) (tariff string) {
	var latest time.Time
	for _, row := range w.rows {
		anyFeeder := row.Feeder == "" || w.ids == client.IDsUnique || w.ids == client.IDsUndeclared && name.Feeder == ""
		if row.Meter == name.Meter && (anyFeeder || row.Feeder == name.Feeder) && !row.From.Before(latest) && !row.From.After(time.Unix(0, at)) {
			tariff, latest = row.Values[0], row.From
		}
	}
	return tariff
}

func (w *town) drawPlan(source plan.Source, per plan.Per) plan.Plan {
	from := 10 + w.r.IntN(60)
	p := plan.Plan{Select: plan.Select{From: slotTime(from), To: slotTime(from + 20 + w.r.IntN(100))}, Source: source, Per: per}
	if source > plan.Latest {
		p.Bucket.Every = pickOf(w.r, time.Hour, 6*time.Hour, oneDay)
	}
	if source >= plan.Loads {
		p.Select.Channels = []string{map[plan.Source]string{plan.Loads: "kw", plan.Increases: "kwh"}[source]}
	}
	if w.r.IntN(2) == 0 {
		p.Select.Feeders = []plan.FeederSpan{{First: pickOf(w.r, "1", "2"), Last: pickOf(w.r, "2", "3", "4")}}
	}
	if per != plan.PerFeeder && w.r.IntN(3) == 0 {
		for _, h := range w.houses[1:] {
			p.Select.Meters = append(p.Select.Meters, h.id)
		}
	}
	p.Select.All = len(p.Select.Meters)+len(p.Select.Feeders) == 0
	return p
}

func (w *town) isApart(p *plan.Plan) bool {
	return w.ids == client.IDsPerFeeder || len(p.Select.Meters) == 0
}

// run puts a total's tariff in place of its meter.
func (w *town) run(p plan.Plan, tariffs ...string) (rows []naive.Row) {
	if len(tariffs) > 0 {
		p.Where = attribute.Where{{Name: "tariff", Values: tariffs}}
	}
	answer := w.db.Run(w.t.Context(), &p)
	for answer.Next() {
		some := *answer.Rows()
		if len(p.By) > 0 {
			some.Meter = some.Attributes[0]
		}
		rows = naive.Append(rows, &some)
	}
	must(w.t, answer.Err())
	return rows
}

func isNearlyRow(a, b naive.Row) bool {
	return a.Series == b.Series && a.Time == b.Time && slices.EqualFunc(a.Figures, b.Figures, func(a, b float64) bool {
		return math.Abs(a-b) < 1e-6 || math.IsNaN(a) && math.IsNaN(b)
	})
}

func (w *town) wantRows(p plan.Plan, what string, got, want []naive.Row) {
	w.t.Helper()
	for i := range max(len(got), len(want)) {
		if i >= min(len(got), len(want)) || !isNearlyRow(got[i], want[i]) {
			w.t.Fatalf("%s, %+v: from row %d on, got\n%v\nand not\n%v", what, p, i, got[i:min(i+3, len(got))], want[i:min(i+3, len(want))])
		}
	}
}

// sorted returns rows in the order that the manual gives.
func (w *town) sorted(p plan.Plan, rows []naive.Row) []naive.Row {
	return slices.SortedFunc(slices.Values(rows), func(a, b naive.Row) int { return w.compare(&p, a, b) })
}

func (w *town) compare(p *plan.Plan, a, b naive.Row) int {
	feeders, rest := cmp.Compare(a.Feeder, b.Feeder), cmp.Or(cmp.Compare(a.Channel, b.Channel), cmp.Compare(a.Time, b.Time))
	if a.Feeder == "" || b.Feeder == "" {
		feeders = -feeders
	}
	switch meters := keys.CompareIDs(a.Meter, b.Meter); {
	case p.Source == plan.Readings:
		return cmp.Or(meters, rest, feeders)
	case w.isApart(p):
		return cmp.Or(meters, feeders, rest)
	default:
		return cmp.Or(meters, rest)
	}
}

// filtered returns the plain answer's points that are on some tariffs.
func (w *town) filtered(p plan.Plan, wanted []string) []naive.Row {
	return w.sorted(p, slices.DeleteFunc(w.run(p), func(row naive.Row) bool {
		if p.Source == plan.Latest {
			row.Time = p.Select.To - 1
		}
		return !slices.Contains(wanted, w.tariffOf(row.Series, row.Time))
	}))
}

func (w *town) checkPoints(source plan.Source, wanted []string) {
	p := w.drawPlan(source, plan.PerMeter)
	w.wantRows(p, fmt.Sprintf("points on %q", wanted), w.run(p, wanted...), w.filtered(p, wanted))
}

func (w *town) checkSummaries(wanted []string) {
	p := w.drawPlan(plan.Summaries, plan.PerMeter)
	points := w.filtered(plan.Plan{Select: p.Select}, wanted)
	if !w.isApart(&p) { // of an id's readings at one time, the first counts
		points = slices.CompactFunc(points, func(a, b naive.Row) bool { return w.compare(&p, a, b) == 0 })
	}
	var want []naive.Row
	for _, point := range w.sorted(p, points) {
		value := point.Figures[0]
		point.Time -= point.Time % int64(p.Bucket.Every)
		if n := len(want); n == 0 || w.compare(&p, want[n-1], point) != 0 {
			want = append(want, naive.Row{Series: point.Series, Time: point.Time, Figures: []float64{0, value, value, 0, value, 0}})
		}
		row := &want[len(want)-1]
		had := row.Figures
		row.Feeder, row.Figures = point.Feeder, []float64{had[0] + 1, min(had[1], value), max(had[2], value), had[3] + value, had[4], value}
	}
	got, plain := w.run(p, wanted...), w.run(p)
	for i := range got {
		// A plain summary may mark a move near the ends of its window.
		if w.ordinary && got[i].Figures[plan.FigureEstimated] > 0 && !slices.ContainsFunc(plain, func(row naive.Row) bool {
			return w.compare(&p, row, got[i]) == 0 && row.Figures[plan.FigureEstimated] > 0
		}) {
			w.t.Fatalf("%+v: %v is marked", p, got[i])
		}
		if got[i].Figures = got[i].Figures[:plan.FigureLast+1]; i < len(want) && !w.isApart(&p) {
			want[i].Feeder = got[i].Feeder // a copy's may be either
		}
	}
	w.wantRows(p, fmt.Sprintf("summaries on %q", wanted), got, want)
}

// wantSums holds the sums of some rows to those of a plain answer. With ordinary data, none may be marked unless the plain row is.
func (w *town) wantSums(p plan.Plan, parts []naive.Row) {
	nameOf := func(row naive.Row) string {
		if len(p.By) > 0 {
			row.Meter = ""
		} else if !w.isApart(&p) {
			row.Feeder = ""
		}
		return fmt.Sprint(row.Series, " ", keys.TimeText(row.Time))
	}
	plain := p
	plain.By = nil
	rest, markedPlain, marked := map[string]float64{}, map[string]bool{}, map[string]bool{}
	for _, row := range w.run(plain) {
		rest[nameOf(row)], markedPlain[nameOf(row)] = row.Figures[plan.FigureSum], row.Figures[plan.FigureEstimated] > 0
	}
	for _, row := range parts {
		name := nameOf(row)
		rest[name], marked[name] = rest[name]-row.Figures[plan.FigureSum], marked[name] || row.Figures[plan.FigureEstimated] > 0
	}
	for _, name := range slices.Sorted(maps.Keys(rest)) {
		if !(math.Abs(rest[name]) < 1e-6) {
			w.t.Fatalf("%+v: the rows of %s lack %v", p, name, rest[name])
		} else if w.ordinary && marked[name] && !markedPlain[name] {
			w.t.Fatalf("%+v: a row of %s is marked", p, name)
		}
	}
}

func (w *town) checkIncreases() {
	p, cut := w.drawPlan(plan.Increases, plan.PerMeter), 1+w.r.IntN(len(tariffs)-1)
	w.wantRows(p, "increases on any tariff", w.run(p, tariffs...), w.sorted(p, w.run(p)))
	some, others := w.run(p, tariffs[:cut]...), w.run(p, tariffs[cut:]...)
	for _, rows := range [][]naive.Row{some, others} {
		w.wantRows(p, "the order of increases", rows, slices.CompactFunc(w.sorted(p, rows), func(a, b naive.Row) bool { return w.compare(&p, a, b) == 0 }))
	}
	w.wantSums(p, append(some, others...))
}

func (w *town) checkTotal(source plan.Source, per plan.Per) {
	p := w.drawPlan(source, per)
	p.By = []string{"tariff"}
	rows, tariff := w.run(p), pickOf(w.r, tariffs...)
	w.wantSums(p, rows)
	got, want := w.run(p, tariff), slices.DeleteFunc(slices.Clone(rows), func(row naive.Row) bool { return row.Meter != tariff })
	// An undeclared id is cut at its other feeders' changes, unless those are left out. So guesses may differ, but no sum.
	for i := 0; w.ids == client.IDsUndeclared && !w.ordinary && i < min(len(got), len(want)); i++ {
		if sum := got[i].Figures[plan.FigureSum]; want[i].Figures[plan.FigureEstimated] > 0 {
			copy(got[i].Figures, want[i].Figures)
			got[i].Figures[plan.FigureSum] = sum
		}
	}
	w.wantRows(p, "the total on "+tariff, got, want)
	if w.ordinary && per == plan.PerSelection && len(p.Select.Feeders) == 0 {
		w.wantRows(p, "the total by tariff", rows, w.trueTotal(&p, rows[0].Figures))
	}
}

// trueTotal has each slot go to the tariff of the meter's feeder then. like has the figures that a total lacks.
func (w *town) trueTotal(p *plan.Plan, like []float64) (rows []naive.Row) {
	every := int64(p.Bucket.Every)
	for _, tariff := range tariffs {
		for start := p.Select.From - p.Select.From%every; start < p.Select.To; start += every {
			from, to := max(start, p.Select.From), min(start+every, p.Select.To)
			var count, sum, held, covered float64
			least, most := math.Inf(1), math.Inf(-1)
			for _, h := range w.houses {
				var slots, area float64
				for slot := range townSlots {
					if at := slotTime(slot); from <= at && at < to && w.tariffOf(keys.Series{Feeder: h.feeders[slot], Meter: h.id}, at) == tariff {
						slots, area = slots+1, area+h.kw[slot]
					}
				}
				if slots == 0 || len(p.Select.Meters) > 0 && !slices.Contains(p.Select.Meters, h.id) {
					continue
				}
				figure, share := area/4, 1.0
				if p.Source == plan.Loads {
					figure, share = area/slots, slots*float64(townSlot)/float64(to-from)
				}
				count, sum, held, covered = count+1, sum+figure*share, held+share, covered+slots*float64(townSlot)/float64(every)
				least, most = min(least, figure), max(most, figure)
			}
			if count > 0 {
				figures := []float64{count, least, most, sum, like[plan.FigureFirst], like[plan.FigureLast], held, 0, covered / count}
				rows = append(rows, naive.Row{Series: keys.Series{Meter: tariff, Channel: p.Select.Channels[0]}, Time: start, Figures: figures})
			}
		}
	}
	return rows
}

func eachTown(t *testing.T, check func(*town)) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newTown(t, seed)
			for range 4 {
				check(w)
			}
		})
	}
}

func TestWhereGivesThePlainAnswerLessWhatFailsIt(t *testing.T) {
	eachTown(t, func(w *town) {
		wanted := []string{pickOf(w.r, tariffs...), pickOf(w.r, tariffs...)}
		w.checkPoints(plan.Readings, wanted)
		w.checkPoints(plan.Latest, wanted)
		w.checkSummaries(wanted)
		w.checkIncreases()
	})
}

func TestRowsByAttributeAddUpToThePlainTotal(t *testing.T) {
	eachTown(t, func(w *town) {
		for _, source := range []plan.Source{plan.Loads, plan.Increases} {
			w.checkTotal(source, plan.PerSelection)
			w.checkTotal(source, plan.PerFeeder)
		}
	})
}

func TestNamesakesRowsByAttributeAreTrueOrMarked(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := (&town{t: t, r: rand.New(rand.NewPCG(seed, 1)), onSlots: true}).fill()
			for _, source := range []plan.Source{plan.Loads, plan.Increases} {
				p := w.drawPlan(source, plan.PerSelection)
				p.Select.All, p.Select.Feeders, p.Select.Meters, p.By = true, nil, nil, []string{"tariff"}
				rows := w.run(p)
				truth := w.trueTotal(&p, rows[0].Figures)
				for _, row := range slices.Concat(rows, w.run(p, "a"), w.run(p, "b"), w.run(p, "c")) {
					if row.Figures[plan.FigureEstimated] == 0 && !slices.ContainsFunc(truth, func(want naive.Row) bool { return isNearlyRow(row, want) }) {
						t.Fatalf("%+v: %v is not marked, nor among\n%v", p, row, truth)
					}
				}
			}
		})
	}
}
