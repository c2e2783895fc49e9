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

func verdictOn(there, home Sides, records ...Record) Verdict {
	return verdict((&Meter{Records: records}).closeness(Fit{Record: records[0], On: "14"}, there, declared.IDsUndeclared, false), there, home, false)
}

func exchangeOn7(at int64, final, initial float64) Record {
	return Record{Event: Event{"1", "kwh", at}, Feeder: "7", Final: final, Initial: initial}
}

// Its own feeder has either lost all its readings, or has a meter that went silent long before the exchange.
func TestWhichReadingsAnExchangeFits(t *testing.T) {
	silent := Sides{Before: []run.Reading{{Time: 200, Value: 70}, {Time: 190, Value: 69}}}
	for name, c := range map[string]struct {
		final, initial  float64
		there           Sides
		deleted, silent Verdict
	}{
		"its own":                       {501.5, 0.5, sides(2, 500, 501, 1, 2), Explained, Explained},
		"a swap for a higher meter":     {501.5, 504.5, sides(2, 500, 501, 505, 506), Explained, Explained},
		"a swap for a little lower one": {501.5, 501.25, sides(2, 500, 501, 502, 503), Contested, Contested},
		"corrected past it":             {501.5, 0.5, sides(2, 500, 501.75, 0.25, 2), Explained, Explained},
		"a meter that was idle":         {501.5, 600, sides(2, 501, 501, 600, 600), Explained, Explained},
		"a net register":                {498.5, 0, sides(2, 500, 499, -0.5, -1.5), Explained, Explained},
		"only those before":             {501.5, 0.5, sides(2, 500, 501), Inherited, Pending},
		"a burst of use, or a namesake": {501.5, 0.5, sides(2, 200, 201, 202, 203), Contested, Contested},
		"a namesake beside the old":     {501.5, 0.5, sides(2, 500, 501, 502, 503), Contested, Contested},
		"a namesake above the old":      {501.5, 0.5, sides(2, 600, 601, 602, 603), Unfit, Unfit},
		"a namesake below the new":      {501.5, 400, sides(2, 200, 201, 202, 203), Unfit, Unfit},
		"a net register's burst":        {480, 520, sides(2, 500, 499, 498, 497), Contested, Contested},
		"an idle namesake":              {501.5, 504.5, sides(2, 501, 501, 501, 501), Unfit, Unfit},
		"a young namesake":              {82, 0, sides(2, 40, 50, 60, 70), Contested, Unfit},
		"lower ones, with no step yet":  {501.5, 0.5, sides(2, 200, 201), Pending, Pending},
		"a namesake with no step yet":   {501.5, 0.5, sides(2, 600, 601), Unplaced, Unplaced},
		"no readings":                   {501.5, 0.5, Sides{}, Unplaced, Unplaced},
		"readings that cannot be seen":  {501.5, 0.5, Sides{Unseen: true}, Contested, Contested},
	} {
		r := exchangeOn7(1000, c.final, c.initial)
		if deleted, silent := verdictOn(c.there, Sides{}, r), verdictOn(c.there, silent, r); deleted != c.deleted || silent != c.silent {
			t.Errorf("%s: the verdicts are %d and %d, and not %d and %d", name, deleted, silent, c.deleted, c.silent)
		}
	}
}

func TestTwoExchangesInOneStepFitTogether(t *testing.T) {
	first, second, there := exchangeOn7(999, 501.5, 9000), exchangeOn7(1001, 9000, 0.5), sides(2, 500, 501, 1, 2)
	if a, b := verdictOn(there, Sides{}, first, second), verdictOn(there, Sides{}, second, first); a != Explained || b != Explained {
		t.Errorf("their verdicts are %d and %d", a, b)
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
		"left before":       {sides(2, 500, 501), Explained},
		"deleted around it": {gap, Explained},
	} {
		if got := verdictOn(there, c.home, exchangeOn7(1000, 501.5, 0.5)); got != c.want {
			t.Errorf("%s: the verdict is %d, and not %d", name, got, c.want)
		}
	}
}

func TestItsOwnFeedersReadingsShowANamesake(t *testing.T) {
	left := func(at int64, value float64) Sides { return Sides{Before: []run.Reading{{Time: at, Value: value}}} }
	for name, c := range map[string]struct {
		there, home Sides
		want        Verdict
	}{
		"another value at one time":    {sides(2, 200, 201, 202, 203), sides(2, 500, 501, 1, 2), Unfit},
		"a higher one before":          {sides(2, 200, 201, 202, 203), left(200, 420), Unfit},
		"a lower one after":            {sides(2, 500, 501, 502, 503), Sides{After: []run.Reading{{Time: 2000, Value: 100}}}, Unfit},
		"the same one before":          {sides(2, 200, 201, 202, 203), left(985, 200), Contested},
		"the same step":                {sides(2, 200, 201, 202, 203), sides(2, 200, 201, 202, 203), Twin},
		"a step that it would explain": {sides(2, 500, 501, 1, 2), left(985, 490), Contested},
	} {
		if got := verdictOn(c.there, c.home, exchangeOn7(1000, 501.5, 0.5)); got != c.want {
			t.Errorf("%s: the verdict is %d, and not %d", name, got, c.want)
		}
	}
}

func TestOnlyItsPrintsLetAStepInheritAnExchange(t *testing.T) {
	there, r := sides(2, 500, 501, 1, 2), exchangeOn7(1000, 501.5, 0.5)
	for last, want := range map[float64]Verdict{501: Inherited, 501.25: Explained} {
		r.Prints = sides(2, 499.5, last).prints()
		if got := verdictOn(there, Sides{}, r); got != want {
			t.Errorf("declared after a reading of %v, the verdict is %d, and not %d", last, got, want)
		}
	}
}

func TestPrintsMatchOnOneSideToo(t *testing.T) {
	idle, r := sides(3, 501, 501, 501), exchangeOn7(1000, 503, 0.5)
	r.Prints = idle.prints()
	if got := verdictOn(idle, Sides{}, r); got != Inherited {
		t.Errorf("the verdict is %d", got)
	}
}

func TestAStepWithAnExchangeOfItsOwnIsContestedByOneWithItsPrints(t *testing.T) {
	there, r, own := sides(2, 500, 501, 1, 2), exchangeOn7(999, 501.5, 9000), exchangeOn7(1001, 9000, 0.5)
	own.Feeder = "14"
	for prints, want := range map[Prints]Verdict{there.prints(): Contested, 0: Unfit, sides(2, 7, 8).prints(): Unfit} {
		r.Prints = prints
		if got := verdictOn(there, Sides{}, r, own); got != want {
			t.Errorf("with the prints %d, the verdict is %d, and not %d", prints, got, want)
		}
	}
}
