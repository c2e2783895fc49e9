package read

import (
	"slices"

	"meterline/internal/caller/scan"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// fewFar series of a feeder are read by themselves. For more, one scan of all that lies between costs less.
const fewFar = 16

// Far names the series that a total of loads reads to its horizon, and not only to its margins. It is always right to name more.
type Far struct {
	// Series are in key order. An id that is on several of the feeders that are added up must be named on all of them.
	Series []keys.Series
	// Runs ascend. Each covers some of them, and few points of any others.
	Runs keys.Spans
	All  bool
	// Sequels has a census add those of its moved meters that digest.Spec.Sequels names.
	Sequels bool
	// Turns has an id read again, to the horizon, if its feeders take turns, or share an interval, that the margins cannot judge. It is only for all meters together.
	Turns bool
	// Fitted has the ids, as series with no feeder, that are far or whose edges on all their feeders together fit the margins.
	Fitted map[keys.Series]bool
	// Gaps are what a partial answer met in looking for them. It names them too, and does not wait again for those that were down.
	Gaps []scan.Gap
}

// Any reports whether there are any.
func (f *Far) Any() bool { return f.All || len(f.Series) > 0 }

// Spans returns their keys. With others, it may take in other series, to spare scans. On the empty feeder, those are only the ones in Runs.
func (f *Far) Spans(others bool) (spans keys.Spans) {
	for rest := f.Series; len(rest) > 0; {
		feeder := rest[0].Feeder
		n := slices.IndexFunc(rest, func(s keys.Series) bool { return s.Feeder != feeder })
		if n < 0 {
			n = len(rest)
		}
		if others && n > fewFar && feeder != "" {
			spans = append(spans, rest[0].Span().Hull(rest[n-1].Span()))
		} else {
			for _, series := range rest[:n] {
				if span := series.Span(); !others || len(f.Runs.Near(span)) == 0 {
					spans = append(spans, span)
				}
			}
		}
		rest = rest[n:]
	}
	if others {
		return append(spans, f.Runs...).Disjoint()
	}
	return spans
}

// farChannels has the ascending channels of each id that are far on any feeder. A read of a meter takes them as far on all, as it may have come to one since.
type farChannels struct {
	of map[string][]string
	// all is for when they are too many to hold.
	all bool
}

func newFarChannels(series []keys.Series) (far farChannels) {
	for _, each := range series {
		far.of = withChannel(far.of, each)
	}
	return far
}

func withChannel(of map[string][]string, series keys.Series) map[string][]string {
	if of == nil {
		of = map[string][]string{}
	}
	if at, found := slices.BinarySearch(of[series.Meter], series.Channel); !found {
		of[series.Meter] = slices.Insert(of[series.Meter], at, series.Channel)
	}
	return of
}

func (f *farChannels) horizon(spec *digest.Spec, feeder, meter string) scan.Horizon {
	channels := f.of[meter]
	if f.all {
		return scan.NewHorizon(spec, keys.Spans{keys.Meter(feeder, meter)})
	}
	if len(channels) == 0 {
		return scan.Horizon{}
	}
	spans := make(keys.Spans, len(channels))
	for i, channel := range channels {
		spans[i] = keys.Series{Feeder: feeder, Meter: meter, Channel: channel}.Span()
	}
	return scan.NewHorizon(spec, spans)
}

// OnMeterEnd is for Far.Turns. ended is called after the parts of each meter that is read by itself.
// It returns the channels that it has left out, since their margins did not do. Those come again later, as Part.ToHorizon.
func (q *Query) OnMeterEnd(ended func() (channels []string)) { q.meterEnded = ended }

// readFurther asks anew which feeders there are, as a census has only those with readings in the margins.
func (q *Query) readFurther(first *meterRead, channels []string) {
	if len(channels) == 0 {
		return
	}
	m := (&meterRead{query: q, meter: first.meter, asPoints: true, further: channels}).begin()
	for _, feeder := range first.feeders {
		m.fetch(feeder)
	}
	q.reads, q.wentFurther = append(q.reads, m), true
}

func (m *meterRead) selection() keys.Selection {
	selection := m.query.selection
	if m.further != nil {
		selection.From, selection.To = m.query.digest.Horizon()
		selection.Channels = m.further
	}
	return selection
}
