package client_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
)

// loadLives stores hourly registers that each begin and end within five days. It returns the hours of their first and last readings.
func (f *fake) loadLives(r *rand.Rand) (lives [][2]float64) {
	for meter := range 12 {
		first, hours := r.IntN(2)*r.IntN(60), 10+r.IntN(100)
		series := keys.Series{Feeder: fmt.Sprint(1 + meter%3), Meter: fmt.Sprint(meter), Channel: "kwh"}
		f.loadEvery(series, planDay+int64(first)*int64(time.Hour), time.Hour, hours+1, func(i int) float64 { return 500 + float64(i) })
		if lives = append(lives, [2]float64{float64(first), float64(first + hours)}); r.IntN(3) == 0 {
			f.Split(keys.Key{Series: series.Key(), Time: planDay + r.Int64N(int64(3*oneDay))})
		}
	}
	return lives
}

func TestCoveredIsTheMeanShareOfABucketThatReadingsSpan(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		for seed := range uint64(12) {
			r := rand.New(rand.NewPCG(seed, 0))
			f, c := start(t, 5)
			f.Shape([]int{5, 40}[seed%2], []int{100, 1500, 1 << 20}[seed%3])
			lives, from, to := f.loadLives(r), float64(r.IntN(12)), float64(90+r.IntN(30))
			at := func(hour float64) time.Time { return time.Unix(0, planDay).Add(time.Duration(hour) * time.Hour) }
			for _, q := range []client.SummaryQuery{
				{Query: client.Query{All: true}, Total: true}, {Query: client.Query{All: true}, ByFeeder: true}, {Query: client.Query{Meters: []string{"4"}}, Increase: true},
				{Query: client.Query{All: true}, Increase: true}, {Query: client.Query{All: true}, Increase: true, Total: true}, {Query: client.Query{All: true}, Increase: true, ByFeeder: true},
			} {
				q.From, q.To, q.Every = at(from), at(to), oneDay
				rows, answer := 0, c.Summarize(t.Context(), q)
				for answer.Next() {
					run := answer.Run()
					for _, s := range run.Summaries {
						day, sum, meters := time.Duration(s.Time-planDay).Hours(), 0.0, 0.0
						for meter, life := range lives {
							if !q.Increase {
								life[1]++ // the last reading's hold
							}
							inRow := (run.Meter == "" || run.Meter == fmt.Sprint(meter)) && (run.Feeder == "" || run.Feeder == fmt.Sprint(1+meter%3))
							if hours := min(life[1], day+24, to) - max(life[0], day, from); inRow && hours > 0 {
								sum, meters = sum+hours/24, meters+1
							}
						}
						if rows++; !(math.Abs(s.Covered-sum/meters) < 1e-12) || sum == meters && s.Covered != 1 {
							t.Fatalf("seed %d, %+v: %s %s has %+v, want %v", seed, q, run.Feeder, run.Meter, s, sum/meters)
						}
					}
				}
				if must(t, answer.Err()); rows == 0 {
					t.Fatalf("seed %d, %+v: no rows", seed, q)
				}
			}
		}
	})
}

func TestStepsOfAnIncreaseHaveItsCovered(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		f.Shape(40, 1500)
		f.loadLives(rand.New(rand.NewPCG(1, 0)))
		sum, covered := plan.Figure(plan.FigureSum), plan.Figure(plan.FigureCovered)
		for _, p := range []plan.Plan{
			{Top: plan.Top{K: 1000, By: sum}}, {Top: plan.Top{K: 1000, By: covered}},
			{Groups: []plan.Group{{By: plan.Feeder, Measures: []plan.Measure{{Op: plan.Sum, Of: sum}, {Op: plan.Min, Of: covered}}}}},
		} {
			p.Select, p.Source, p.Per, p.Bucket = plan.Select{All: true, From: planDay, To: planDay + int64(5*oneDay)}, plan.Increases, plan.PerMeter, plan.Bucket{Every: oneDay}
			rows, _ := wantTwin(t, c, &p)
			for _, row := range rows {
				if slices.ContainsFunc(row.Figures, plan.IsNull) {
					t.Fatalf("%+v gives %+v", p, row)
				}
			}
			if len(rows) < 3 {
				t.Fatalf("%+v gives %d rows", p, len(rows))
			}
		}
	})
}
