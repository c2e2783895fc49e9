package client_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/points/keys"
)

// loadPlaceholders stores hourly registers that move, and that send a placeholder for an hour, a night or a week.
func (f randomFleet) loadPlaceholders(placeholder float64) {
	for meter := range 5 {
		feeder, lasts := 1+f.IntN(3), 0
		for first := 0; first < 24*30; first += 24 {
			if meter%2 == 1 && f.IntN(8) == 0 {
				feeder = 1 + f.IntN(3)
			}
			f.loadEvery(keys.Series{Feeder: fmt.Sprint(feeder), Meter: fmt.Sprint(meter), Channel: "kwh"}, planDay+int64(first)*int64(time.Hour), time.Hour, 24, func(i int) float64 {
				if lasts == 0 && f.IntN(40) == 0 {
					lasts = []int{1, 2, 12, 12, 24 * 7}[f.IntN(5)]
				}
				if lasts > 0 {
					lasts--
					return placeholder
				}
				return float64(1000*meter + first + i)
			})
		}
	}
}

func summaryRows(t *testing.T, c *client.Client, q client.SummaryQuery) (rows []string) {
	answer := c.Summarize(t.Context(), q)
	for answer.Next() {
		run := answer.Run()
		for _, s := range run.Summaries {
			rows = append(rows, fmt.Sprintf("%s %s %d: %d %.6f %.6f %.6f %d %.6f", run.Feeder, run.Meter, s.Time, s.Count, s.Min, s.Max, s.Sum, s.Estimated, s.Covered))
		}
	}
	must(t, answer.Err())
	return rows
}

func TestAValueThatIsNotValidIsAMissedReading(t *testing.T) {
	t.Parallel()
	onVirtualTime(t, func(t *testing.T) {
		for seed := range uint64(9) {
			declaration := []client.Channel{
				{Kind: client.KindRegister, Valid: client.ValueRange{Low: -1, High: 1e4}}, {Kind: client.KindNet, Valid: client.ValueRange{High: 1e5}},
				{Kind: client.KindLoad, FirstMeter: "0", LastMeter: "4", Valid: client.ValueRange{High: 1e4}},
			}[seed%3]
			declaration.Name = "kwh"
			var fleets [2]randomFleet
			for i, placeholder := range []float64{429496729.5, math.NaN()} {
				fleets[i] = newRandomFleet(t, seed)
				fleets[i].loadPlaceholders(placeholder)
				must(t, fleets[i].client.DeclareChannel(t.Context(), declaration))
			}
			r := rand.New(rand.NewPCG(seed, 1))
			for _, selection := range []client.Query{{All: true}, {Meters: []string{"1", "2"}}, {Feeders: []client.FeederSpan{client.Feeder("2")}}} {
				for _, q := range []client.SummaryQuery{{Total: true}, {Increase: true}, {Increase: true, Total: true}} {
					selection.From = time.Unix(0, planDay).Add(time.Duration(r.IntN(24*25)) * time.Hour)
					selection.To = selection.From.Add([]time.Duration{3 * time.Hour, 3 * oneDay}[r.IntN(2)])
					q.Query, q.Every = selection, 6*time.Hour
					if got, want := summaryRows(t, fleets[0].client, q), summaryRows(t, fleets[1].client, q); fmt.Sprint(got) != fmt.Sprint(want) {
						t.Fatalf("seed %d, %+v:\ngot  %q\nwant %q", seed, q, got, want)
					}
				}
			}
		}
	})
}

func TestValidValuesBindOnlyTheTotalsOfTheirOwnMeters(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		for _, meter := range []string{"1", "2", "3"} {
			f.loadDay(meter, 100, 500, 900)
		}
		must(t, c.DeclareChannel(t.Context(), client.Channel{Name: "kwh", Kind: client.KindRegister, Valid: client.ValueRange{Low: 100, High: 500}}))
		must(t, c.DeclareChannel(t.Context(), client.Channel{Name: "kwh", Kind: client.KindRegister, FirstMeter: "2", LastMeter: "2"}))
		if day := daysIncrease(t.Context(), t, c); day.Sum != 400+800+400 || day.Covered != 2.0/3 {
			t.Errorf("the increase is %+v", day)
		}
		plain := totalRows(t, c, client.SummaryQuery{Query: client.Query{Meters: []string{"1"}}, Every: 1000 * oneDay})
		if len(plain) != 1 || plain[0].Count != 3 || plain[0].Max != 900 {
			t.Errorf("the plain summary is %+v", plain)
		}
	})
}

func TestValidValuesAreRefusedIfUnsound(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		_, c := start(t, 5)
		for _, valid := range []client.ValueRange{{Low: 5, High: 5}, {Low: 5, High: 1}, {High: math.Inf(1)}, {Low: math.NaN(), High: 1}} {
			wantError(t, c.DeclareChannel(t.Context(), client.Channel{Name: "kwh", Kind: client.KindRegister, Valid: valid}), client.ErrInvalid)
		}
		if all, err := c.Declarations(t.Context()); err != nil || len(all.Channels) > 0 {
			t.Errorf("got %+v, %v", all, err)
		}
	})
}
