package changes

import (
	"maps"
	"slices"

	"meterline/internal/cluster/turns"
	"meterline/internal/points/keys"
)

func (r *Removal) namesMeter() bool {
	return keys.OneMeter(r.Selection.Span) && feederOf(r.Selection.Span) != ""
}

func (r *Removal) namesChannel() bool {
	s := &r.Selection
	return len(s.Channels) > 0 || namesExchange(s.Span.Start) || namesExchange(s.Span.End)
}

// namesExchange reports whether a bound lies within a meter's exchanges, and so has the channel and the time of one.
func namesExchange(bound keys.Key) bool {
	return keys.Space(keys.SpaceExchanges).Contains(bound) && keys.HoldsExchanges(bound.Series)
}

func (r *Removal) namesAny() bool { return r.namesMeter() || r.namesChannel() }

// FirstNamed returns the index of the first removal that names a meter or a channel, or zero.
func (r *Record) FirstNamed() uint64 { return r.first((*Removal).namesAny) }

// FirstOfMeter is FirstNamed for those that name a meter.
func (r *Record) FirstOfMeter() uint64 { return r.first((*Removal).namesMeter) }

func (r *Record) first(matches func(*Removal) bool) uint64 {
	for i := range r.Removed {
		if matches(&r.Removed[i]) {
			return r.Removed[i].Index
		}
	}
	return 0
}

// UnnameChannels makes each removal one of all channels, and of all its meters' exchanges, and counts its points as written again. Each keeps its index.
func (r *Record) UnnameChannels() {
	boxes := len(r.Written)
	for i := range r.Removed {
		removal := &r.Removed[i]
		if !removal.namesChannel() {
			continue
		}
		s := &removal.Selection
		if namesExchange(s.Span.Start) {
			s.Span.Start = keys.First(keys.FirstID(s.Span.Start.Series))
		}
		if namesExchange(s.Span.End) {
			s.Span.End = keys.Under(keys.FirstID(s.Span.End.Series)).End
		}
		if s.Channels = nil; s.From < s.To {
			removal.Blurred, r.Written = true, append(r.Written, removal.box())
		}
	}
	if len(r.Written) > boxes {
		r.fitWritten()
	}
}

// Unname blurs each entry's removals of meters to their feeders, and likewise the bounds of boxes that name those meters.
// Each keeps its index, so a reader who has had it is sent nothing more.
func (r *Record) Unname() {
	type entryOnFeeder struct {
		index  uint64
		feeder string
	}
	var kept []Removal
	places, meters := map[entryOnFeeder]int{}, map[string]bool{}
	for _, removal := range r.Removed {
		if !removal.namesMeter() {
			kept = append(kept, removal)
			continue
		}
		s := removal.Selection
		meters[turns.PairOf(s.Span.Start.Series)] = true
		of := entryOnFeeder{removal.Index, feederOf(s.Span)}
		if _, met := places[of]; !met {
			places[of], kept = len(kept), append(kept, removal)
		}
		kept[places[of]].blurWith(&removal)
	}
	if r.Removed = kept; len(places) == 0 {
		return
	}
	for i := range r.Written {
		b := &r.Written[i]
		if meters[b.First] {
			b.First = keys.FirstID(b.First)
		}
		// Bounds are compared as they are, so this must sort after all of the feeder's meters.
		if meters[b.Last] {
			b.Last = keys.Under(keys.FirstID(b.Last)).End.Series
		}
	}
	for _, at := range slices.Sorted(maps.Values(places)) {
		if s := &kept[at].Selection; s.From < s.To {
			r.Written = append(r.Written, kept[at].box())
		}
	}
	r.fitWritten()
}
