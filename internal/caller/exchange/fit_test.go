package exchange

import (
	"testing"

	"meterline/internal/points/declared"
	"meterline/internal/points/run"
)

// sides returns readings ten apart around an exchange at time 1000, of which so many come before it.
func sides(before int, values ...float64) (s Sides) {
	for i, value := range values {
		r := run.Reading{Time: int64(1005 + 10*(i-before)), Value: value}
		if i < before {
			s.Before = append([]run.Reading{r}, s.Before...)
		} else {
			s.After = append(s.After, r)
		}
	}
	return s
}

func TestWhichReadingsAnExchangeFits(t *testing.T) {
	for name, c := range map[string]struct {
		final, initial float64
		there          Sides
		want           Verdict
	}{
		"its own":                        {501.5, 0.5, sides(2, 500, 501, 1, 2), Inherited},
		"a swap for a higher meter":      {501.5, 504.5, sides(2, 500, 501, 505, 506), Inherited},
		"a swap for a little lower one":  {501.5, 501.25, sides(2, 500, 501, 502, 503), Inherited},
		"corrected past it":              {501.5, 0.5, sides(2, 500, 501.75, 0.25, 2), Inherited},
		"a meter that was idle":          {501.5, 600, sides(2, 501, 501, 600, 600), Inherited},
		"a net register":                 {498.5, 0, sides(2, 500, 499, -0.5, -1.5), Inherited},
		"only those before":              {501.5, 0.5, sides(2, 500, 501), Inherited},
		"a namesake between the two":     {501.5, 0.5, sides(2, 200, 201, 202, 203), Unfit},
		"a namesake beside the old":      {501.5, 0.5, sides(2, 500, 501, 502, 503), Unfit},
		"an idle namesake":               {501.5, 504.5, sides(2, 501, 501, 501, 501), Unfit},
		"a namesake that has yet to get": {501.5, 0.5, sides(2, 200, 201), Unplaced},
		"no readings":                    {501.5, 0.5, Sides{}, Unplaced},
		"readings that cannot be seen":   {501.5, 0.5, Sides{Unseen: true}, Contested},
	} {
		f := Fit{Record: Record{Event: Event{"1", "kwh", 1000}, Feeder: "7", Final: c.final, Initial: c.initial}, On: "14"}
		if got := (&Meter{Records: []Record{f.Record}}).fit(&f, c.there, declared.IDsUndeclared); got != c.want {
			t.Errorf("%s: the verdict is %d, and not %d", name, got, c.want)
		}
	}
}

func TestTwoExchangesInOneStepFitTogether(t *testing.T) {
	m := Meter{Records: []Record{{Event{"1", "kwh", 999}, "7", 501.5, 9000, Open}, {Event{"1", "kwh", 1001}, "7", 9000, 0.5, Open}}}
	for _, r := range m.Records {
		if got := m.fit(&Fit{Record: r, On: "14"}, sides(2, 500, 501, 1, 2), declared.IDsUndeclared); got != Inherited {
			t.Errorf("%v has the verdict %d", r, got)
		}
	}
}

func TestAnExchangeIsContestedWhileItsOwnFeederHasItsStep(t *testing.T) {
	there, gap := sides(2, 500, 501, 1, 2), sides(2, 400, 401, 101, 102)
	for i := range 2 {
		gap.Before[i].Time, gap.After[i].Time = gap.Before[i].Time-500, gap.After[i].Time+500
	}
	for name, c := range map[string]struct {
		home Sides
		want Verdict
	}{
		"the same":          {there, Twin},
		"others":            {sides(2, 500, 501.25, 1, 2), Contested},
		"down":              {Sides{Unseen: true}, Contested},
		"deleted":           {Sides{}, Inherited},
		"left before":       {sides(2, 500, 501), Inherited},
		"deleted around it": {gap, Inherited},
	} {
		if got := contest(there, c.home); got != c.want {
			t.Errorf("%s: the verdict is %d, and not %d", name, got, c.want)
		}
	}
}
