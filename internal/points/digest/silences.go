package digest

import (
	"meterline/internal/points/cadence"
	"meterline/internal/points/keys"
	"meterline/internal/points/timeline"
)

// With no declared interval, it is a guess that a silent meter draws nothing, since it may report only on a change.
// So it is estimated for as long as any interval would have let its reading hold, unless it has turned out to be gone.

// silences counts those that touch a bucket with one of their ends. The buckets between have no shares, so they take up no rows.
type silences struct {
	// begun and ended are of those that span several buckets.
	begun, ended uint32
	// only counts the meters whose share has nothing else.
	only uint32
}

func (s *silences) add(other silences) {
	s.begun, s.ended, s.only = s.begun+other.begun, s.ended+other.ended, s.only+other.only
}

// silentUntil returns when that ends for a reading, given the time of its meter's next, or keys.MaxTime.
func (w *Window) silentUntil(time, next int64) int64 {
	if !cadence.InSight(time, min(next, w.Now)) {
		return keys.MinTime
	}
	return min(next, timeline.After(time, cadence.LongestHold), w.Now, w.To)
}

// MarkSilence follows add.
func (s *Spreader) MarkSilence(declared cadence.Interval, time int64, h cadence.Hold, next int64) {
	if declared != 0 || h.End >= next {
		return
	}
	w := &s.Spec.Window
	h, _ = s.Spec.counted(time, h)
	from, until := max(h.End, w.From), w.silentUntil(time, next)
	if from >= until {
		return
	}
	if first := s.silentAt(from); until > s.BucketOf(from).End {
		first.silences.begun++
		s.silentAt(until-1).silences.ended++
	}
}

func (s *Spreader) silentAt(t int64) *Share {
	share := s.of(s.BucketOf(t))
	if share.Covered == 0 && !share.Estimated {
		share.silences.only = 1
	}
	share.Estimated = true
	return share
}

// SilencesFit is FitMargins for the silences alone. Only those after the last reading before each end of the window can be wrong.
func (e Edges) SilencesFit(s *Spec, series string, to int64) bool {
	w := s.Window
	nearFrom, nearTo := s.Margins()
	first, end := e.Inside(w)
	for _, i := range [...]int{first - 1, end - 1} {
		if i < 0 || e[i] >= nearFrom && (cadence.NextAfter(e, i) < nearTo || cadence.InSight(e[i], w.Now)) {
			continue
		}
		// Any gaps that have not been seen are taken to be short.
		var room [cadence.Context]uint64
		unseen := max(cadence.Reach-i, 0) + max(i+1+cadence.Lead-len(e), 0)
		held := timeline.After(e[i], cadence.IntervalOf(cadence.UsualHold(cadence.AppendNearGaps(room[:unseen], e, i))))
		if w.silentUntil(e[i], min(cadence.NextAfter(e, i), to)) > max(held, w.From) {
			return s.DeclarationOf(series).Interval != 0
		}
	}
	return true
}

// Finish takes a channel's loads once all meters have been added. It marks those within silences, and drops the buckets in which all are silent.
// If the present is in doubt, so are the holds that it has cut.
func (s *Spec) Finish(loads []Load, presentInDoubt bool) []Load {
	w := &s.Window
	present := int64(keys.MaxTime)
	if w.Now < w.To {
		present, _ = s.Buckets.Around(timeline.Before(w.Now, 1))
	}
	silent, kept := 0, loads[:0]
	for _, l := range loads {
		here := l.silences
		if silent -= int(here.ended); l.Held > 0 || l.Estimated > int(here.only) {
			if l.Estimated, l.silences = l.Estimated+silent, (silences{}); presentInDoubt && l.Start == present {
				l.Estimated = max(l.Estimated, l.Count)
			}
			kept = append(kept, l)
		}
		silent += int(here.begun)
	}
	return kept
}
