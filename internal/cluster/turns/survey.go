package turns

import (
	"meterline/internal/base/format"
	"meterline/internal/points/keys"
)

// AllTimes leaves none out.
var AllTimes = Times{keys.MinTime, keys.MaxTime}

// Hull covers both.
func (t Times) Hull(other Times) Times { return Times{min(t.From, other.From), max(t.To, other.To)} }

// TimesToSurvey returns those at which the unsurveyed keys may hold replaced copies.
func (r *Record) TimesToSurvey() Times {
	if times, isSet := r.UnsurveyedTimes.Get(); isSet {
		return times
	}
	return AllTimes
}

// AwaitsSurvey reports whether a selection may have a replaced copy for which no range owes.
func (r *Record) AwaitsSurvey(selection *keys.Selection) bool {
	times := r.TimesToSurvey()
	return r.Unsurveyed.Overlaps(selection.Span) && times.From < selection.To && selection.From < times.To
}

// UnsurveyedPart returns the keys and times of a selection that await the survey, or nil.
func (r *Record) UnsurveyedPart(selection *keys.Selection) *keys.Selection {
	if !r.AwaitsSurvey(selection) {
		return nil
	}
	times := r.TimesToSurvey()
	return &keys.Selection{Span: selection.Span.Intersect(r.Unsurveyed), From: max(selection.From, times.From), To: min(selection.To, times.To)}
}

// SurveyIsPassable reports whether a scan may go on if it has no point in that part.
// A survey of all times bars every scan: deletes leave no stamp meanwhile, and it may take all its keys for disputed.
func (r *Record) SurveyIsPassable() bool { return r.TimesToSurvey() != AllTimes }

func (r *Record) addUnsurveyed(span keys.Span, times Times) {
	if !r.Unsurveyed.Empty() {
		times = times.Hull(r.TimesToSurvey())
	}
	r.Unsurveyed, r.UnsurveyedTimes = r.Unsurveyed.Hull(span), format.Field[format.V5, Times]{}
	if times != AllTimes && !r.ofVersion4() {
		format.Put(&r.UnsurveyedTimes, times)
	}
}
