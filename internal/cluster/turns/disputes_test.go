package turns

import (
	"slices"
	"testing"

	"meterline/internal/base/format"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/keys"
)

func TestASurveyOutlastsItsOwnDisputeOfANamedKey(t *testing.T) {
	r, at := new(Record), whereabouts.Stamp(0)
	apply := func(c *Change, err error) {
		if err != nil {
			t.Fatal(err)
		}
		at++
		r = r.After(at, keys.Everything, c)
	}
	dispute := func(span keys.Span) {
		c := new(Change)
		apply(c, c.Dispute.Set(format.V5{}, Disputes{Spans: []keys.Span{span}}))
	}
	end := func(began whereabouts.Stamp, span keys.Span, still ...keys.Span) {
		s := &Survey{Began: began, Until: span.End}
		apply(&Change{Surveyed: s}, s.Review.Set(format.V5{}, Review{span, Disputes{Spans: still}}))
	}
	want := func(when string, disputed ...keys.Span) {
		if !r.Unsurveyed.Empty() || !slices.Equal(r.Disputed(), disputed) {
			t.Fatalf("after %s, %s is unsurveyed and %s disputed", when, r.Unsurveyed, r.Disputed())
		}
	}
	unnamed, named := keys.Meter("", "m"), keys.Meter("7", "m")
	dispute(keys.EmptyFeeder)
	began := at
	dispute(named)
	end(began, keys.EmptyFeeder, unnamed)
	want("the survey", unnamed, named)
	end(began, keys.Everything, unnamed)
	want("a stale review", unnamed, named)
	end(at, keys.Everything)
	want("a later review")
}
