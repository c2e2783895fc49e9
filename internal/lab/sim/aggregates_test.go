package sim

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"meterline/internal/caller/query"
	"meterline/internal/caller/route"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/points/plan/naive"
)

const (
	billedMeters, billedHours = 6, 8
	billedQuarters            = 4 * billedHours
)

func quarterTime(quarter int) int64 { return hourTime(0) + int64(quarter)*int64(15*time.Minute) }

// billedUse is what a meter's register gains in a quarter of an hour. Its sums are exact in any order.
func billedUse(meter, quarter int) float64 { return 1 + float64((meter+quarter*quarter)%4)/4 }

func billedSeries(meter int, channel string) keys.Series {
	return keys.Series{Feeder: clerkFeeders[meter%len(clerkFeeders)], Meter: meterName(meter), Channel: channel}
}

// biller corrects loads and cuts ranges amid faults, and holds the keepers' picks, squares and bands to the naive twin's.
type biller struct {
	*operator
	loads [billedMeters][billedQuarters]float64
}

func TestPicksSquaresAndBandsFollowTheirTwinsThroughFaults(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			b := &biller{operator: &operator{stormy: true}}
			b.run(t, seed+1, func() {
				for meter := range billedMeters {
					b.report(meter)
				}
				for range 10 {
					if b.choose(2) == 0 {
						b.report(b.choose(billedMeters))
					} else {
						b.splitSeries()
					}
					b.ask(b.drawPicks(), b.readings())
					b.ask(b.drawBill(), b.increases())
				}
			})
		})
	}
}

func (b *biller) report(meter int) {
	var points batch.Builder
	register := 5000.0
	points.Add([]byte(billedSeries(meter, "kwh").Key()), quarterTime(0), register)
	for quarter := range billedQuarters {
		b.loads[meter][quarter], register = float64(b.choose(12))/4, register+billedUse(meter, quarter)
		points.Add([]byte(billedSeries(meter, "kw").Key()), quarterTime(quarter), b.loads[meter][quarter])
		points.Add([]byte(billedSeries(meter, "kwh").Key()), quarterTime(quarter+1), register)
	}
	b.do(fmt.Sprint("report ", meter), func(ctx context.Context) error { return b.remote.Write(ctx, &points) })
}

func (b *biller) splitSeries() {
	b.splitAtKey(keys.Key{Series: billedSeries(b.choose(billedMeters), oneOf(b.operator, "kw", "kwh")).Key(), Time: quarterTime(b.choose(billedQuarters))})
}

func (b *biller) readings() (rows []naive.Row) {
	for meter := range billedMeters {
		for quarter, load := range b.loads[meter] {
			rows = append(rows, naive.Row{Series: billedSeries(meter, "kw"), Time: quarterTime(quarter), Figures: []float64{load}})
		}
	}
	return rows
}

// increases are hourly, and have no figure but the sum.
func (b *biller) increases() (rows []naive.Row) {
	for meter := range billedMeters {
		for hour := range billedHours {
			figures := make([]float64, plan.FigureSum+1)
			for quarter := range 4 {
				figures[plan.FigureSum] += billedUse(meter, 4*hour+quarter)
			}
			rows = append(rows, naive.Row{Series: billedSeries(meter, "kwh"), Time: hourTime(hour), Figures: figures})
		}
	}
	return rows
}

func (b *biller) drawGroup(channel string) *plan.Plan {
	g := plan.Group{By: plan.Keys(b.choose(8)), Bucket: plan.Bucket{Every: time.Hour}}
	for hour := 0; hour < billedHours; hour += 1 + b.choose(3) {
		g.Bands = append(g.Bands, plan.Band{From: hourTime(hour), Time: hourTime(b.choose(3))})
	}
	return &plan.Plan{Select: plan.Select{All: true, Apart: true, Channels: []string{channel}, From: hourTime(0), To: hourTime(billedHours)}, Groups: []plan.Group{g}}
}

func (b *biller) drawPicks() *plan.Plan {
	p := b.drawGroup("kw")
	g := &p.Groups[0]
	if b.choose(2) == 0 {
		g.Bands, g.Bucket.Every = nil, oneOf(b.operator, 0, time.Hour)
	}
	for op := plan.First; op <= plan.Squares; op++ {
		g.Measures = append(g.Measures, plan.Measure{Op: op, Where: oneOf(b.operator, plan.Values{}, plan.Above(1))})
	}
	return p
}

func (b *biller) drawBill() *plan.Plan {
	p, used := b.drawGroup("kwh"), plan.Figure(plan.FigureSum)
	p.Source, p.Bucket.Every, p.Per = plan.Increases, time.Hour, plan.PerMeter
	p.Groups[0].Measures = []plan.Measure{{Op: plan.Sum, Of: used}, {Op: plan.Count, Of: used}, {Op: plan.TimeOfMax, Of: used}}
	return p
}

func (b *biller) ask(p *plan.Plan, source []naive.Row) {
	want := naive.Run(&plan.Plan{Groups: p.Groups}, source)
	b.do("ask", func(ctx context.Context) error {
		var got []naive.Row
		answer := query.Run(ctx, b.remote, p)
		for answer.Next() {
			got = naive.Append(got, answer.Rows())
		}
		if answer.Err() != nil {
			return answer.Err()
		}
		return route.Invalid(naive.Differ(p, got, want))
	})
}

// A tag is newly ignored exactly if no stored channel has it, and the list in force is the last that was not refused.
func TestIgnoredTagsFollowTheirDeclarationsThroughFaults(t *testing.T) {
	t.Parallel()
	tags := []string{"arch", "os", "rack"}
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			o := &operator{stormy: true}
			var ignored []string
			stored := map[string]bool{}
			declare := func() {
				next := slices.DeleteFunc(slices.Clone(tags), func(string) bool { return o.choose(2) == 0 })
				splits := slices.ContainsFunc(next, func(tag string) bool { return stored[tag] })
				_, refusal := o.try(fmt.Sprint("ignore ", next), func(ctx context.Context) error { return o.client.DeclareIgnoredTags(ctx, next) })
				if (refusal != nil) != splits {
					o.failf("with channels that have %v, ignoring %v gives %v", stored, next, refusal)
				} else if !splits {
					ignored = next
				}
			}
			// Each tag has a meter of its own, so that ranges can lie between them.
			writeOrDelete := func() {
				meter := o.choose(len(tags))
				tag := tags[meter]
				series := billedSeries(meter, "cpu.idle,"+tag+"=a")
				if stored[tag] = !stored[tag] && !slices.Contains(ignored, tag); !stored[tag] {
					o.do("delete "+tag, func(ctx context.Context) error { return o.client.Delete(ctx, wholeMeter(meter)) })
					return
				}
				var points batch.Builder
				points.Add([]byte(series.Key()), hourTime(0), 1)
				o.do("write "+tag, func(ctx context.Context) error { return o.remote.Write(ctx, &points) })
				o.splitAtKey(keys.First(series.Key()))
			}
			o.run(t, seed+1, func() {
				for _, act := range slices.Repeat([]func(){writeOrDelete, declare}, 12) {
					act()
					o.do("read", func(ctx context.Context) error {
						got, err := o.client.IgnoredTagsCache().Get(ctx, 0)
						if err == nil && !slices.Equal(got.Value, ignored) {
							return route.Invalid(fmt.Errorf("the tags in force are %v, and not %v", got.Value, ignored))
						}
						return err
					})
				}
				if o.tally["refused"] == 0 {
					o.failf("no declaration was refused")
				}
			})
		})
	}
}
