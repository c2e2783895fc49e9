package digest

import (
	"math"
	"slices"
	"sort"

	"meterline/internal/points/cadence"
	"meterline/internal/points/estimator"
	"meterline/internal/points/run"
	"meterline/internal/points/timeline"
)

// MaxRows bounds a total, which is held in memory until its last meter has been read.
const MaxRows = 250_000

// Share is what one series, or a part of one, gives to one bucket.
type Share struct {
	Start int64
	// Area is the sum of each value times the nanoseconds for which it held, and Covered is those nanoseconds.
	// In an increase, Area is the growth.
	Area, Covered float64
	// vast takes the place of Area for values of vastValue or more, in units of vastUnit.
	vast float64
	// Length is the nanoseconds of the bucket that lie in the window, and have passed.
	Length float64
	// whole is all its nanoseconds. It is not sent.
	whole float64
	// guessed is the nanoseconds of Covered whose growth is only a share of a long step's.
	guessed float64
	// unread is the nanoseconds between a counter's last readings and their resets, and lost those of them that are in the bucket.
	unread, lost float64
	// Reported says that the series has a reading in the bucket, or one that holds to its end.
	Reported bool
	// Doubtful says that a step of the register in the bucket could mean another growth, or that a load could be of several meters.
	Doubtful bool
	// Estimated says that the figure rests on a guess, as a doubtful one does whether or not this is set.
	Estimated bool
	silences  silences
	// Label is the Spreader's. It is not sent.
	Label uint32
}

// No lesser value than vastValue overflows when it is multiplied by a time, and no value does in units of vastUnit.
const vastValue, vastUnit = 0x1p896, 0x1p128

func (s *Share) addHeld(value, nanoseconds float64) {
	if s.Covered += nanoseconds; math.Abs(value) < vastValue {
		s.Area += value * nanoseconds
	} else {
		s.vast += value / vastUnit * nanoseconds
	}
}

func (s *Share) areaOver(nanoseconds float64) float64 {
	if s.vast == 0 {
		return s.Area / nanoseconds
	}
	// A mean of finite values is finite, however it rounds.
	return max(min(s.Area/nanoseconds+s.vast/nanoseconds*vastUnit, math.MaxFloat64), -math.MaxFloat64)
}

// counts reports whether the series is in its bucket's count.
func (s *Share) counts() bool { return s.Reported && !s.Doubtful && s.guessed <= s.Covered*3/4 }

// Bucket begins at start and stops before end. Only its times from <= t < to count.
type Bucket struct{ Start, End, from, to int64 }

// Spreader spreads one series' readings over buckets, in time order.
type Spreader struct {
	Spec *Spec
	// List stops growing once it is past MaxRows.
	List []Share
	// Label goes to what is spread next. A bucket has a share for each.
	Label uint32
	// known is consecutive buckets, which the next series is likely to need too. The one last used is known[at].
	known []Bucket
	at    int
}

// BucketOf returns the bucket of a time. It is valid until the next call.
func (s *Spreader) BucketOf(t int64) *Bucket {
	if n := len(s.known); n > 0 && s.known[0].Start <= t && t < s.known[n-1].End {
		if t >= s.known[s.at].End {
			s.at++
		}
		if b := &s.known[s.at]; t < b.Start || t >= b.End {
			s.at = sort.Search(n, func(i int) bool { return t < s.known[i].End })
		}
		return &s.known[s.at]
	}
	start, end := s.Spec.Buckets.Around(t)
	if n := len(s.known); n > MaxRows || n > 0 && s.known[n-1].End != start {
		s.known = s.known[:0]
	}
	w := &s.Spec.Window
	b := Bucket{start, end, max(start, w.From), min(end, w.To)}
	if b.from < w.Now {
		b.to = min(b.to, w.Now)
	}
	s.known, s.at = append(s.known, b), len(s.known)
	return &s.known[s.at]
}

// InOneBucket reports whether all the time between two readings counts in one bucket.
func (s *Spreader) InOneBucket(time, next int64) bool {
	w := &s.Spec.Window
	return w.From <= time && time < w.To && next <= min(s.BucketOf(time).End, w.To)
}

func (s *Spreader) of(b *Bucket) *Share {
	for i := len(s.List) - 1; i >= 0 && s.List[i].Start == b.Start; i-- {
		if s.List[i].Label == s.Label {
			return &s.List[i]
		}
	}
	return s.begun(b)
}

func (s *Spreader) begun(b *Bucket) *Share {
	s.List = append(s.List, Share{})
	share := &s.List[len(s.List)-1]
	share.Start, share.Length, share.whole, share.Label = b.Start, float64(b.to-b.from), b.length(), s.Label
	return share
}

// counted returns a hold as it stands at the present, and when it may yet turn out to have ended.
func (s *Spec) counted(time int64, h cadence.Hold) (_ cadence.Hold, due int64) {
	if s.Lapses.IsZero() {
		return h, h.End
	}
	lapsed := h.Lapsed(time)
	if h.End <= s.Window.Now {
		h = lapsed
	}
	return h, lapsed.End
}

// hasEnded reports whether a bucket's part of the window lies in the past. A window that ends within ClockSlack of the present is one until now.
func (w *Window) hasEnded(b *Bucket) bool {
	return b.End <= w.Now || w.To < timeline.Before(w.Now, uint64(ClockSlack))
}

// AddHold takes a reading of a load. If it or the next is dated after the present, then either that or the clocks are wrong.
// So from the present on its hold is an estimate, even where it adds nothing.
// While the next is overdue, the meter may be on another feeder. That marks a bucket once it has ended: the current one nearly always has late readings.
func (s *Spreader) AddHold(time int64, value float64, h cadence.Hold) {
	w := &s.Spec.Window
	h, due := s.Spec.counted(time, h)
	end, marked := min(h.End, w.To), min(h.End, w.To)
	if time < w.Now {
		if end = min(end, w.Now); h.RunsOut() {
			marked = end
		}
	}
	for t := max(time, w.From); t < marked && len(s.List) <= MaxRows; {
		b := s.BucketOf(t)
		if held := float64(min(end, b.to) - t); held > 0 && h.Yields {
			share := s.of(b)
			share.Reported, share.Estimated = share.Reported || t == time, true
		} else if held > 0 {
			share := s.of(b)
			share.addHeld(value, held)
			share.Reported, share.Doubtful = share.Reported || t == time || end >= b.to, share.Doubtful || h.Doubtful
			share.Estimated = share.Estimated || min(end, b.to) > h.GuessedFrom(time) || min(end, b.to) > due && w.hasEnded(b)
		}
		if min(marked, b.End) > w.Now {
			share := s.of(b)
			share.Estimated, share.silences.only = true, 0
		}
		t = b.End
	}
}

// AddSteady is a faster AddHold for as many readings as have gaps within usual, in buckets that are known and whole. It returns how many.
func (s *Spreader) AddSteady(times []int64, values []float64, usual cadence.Band) (n int) {
	t, next, now := times[0], times[1:][:len(values)], s.Spec.Window.Now
	b := s.BucketOf(t)
	if t >= min(b.to, now) {
		return 0
	}
	share := s.of(b)
	for since, area := t, 0.0; ; n++ {
		for to := b.to; n < len(values) && next[n] < to && usual.Has(next[n]-t) && math.Abs(values[n]) < vastValue; n++ {
			area, t = area+values[n]*float64(next[n]-t), next[n]
		}
		goesOn := n < len(values) && usual.Has(next[n]-t) && math.Abs(values[n]) < vastValue && b.to == b.End && b.End != now && s.at+1 < len(s.known) && next[n] < s.known[s.at+1].to
		if goesOn {
			area, t = area+values[n]*float64(b.End-t), b.End
		}
		share.Area, share.Covered, share.Reported = share.Area+area, share.Covered+float64(t-since), true
		if !goesOn {
			return n
		}
		s.at++
		b = &s.known[s.at]
		share, since, area, t = s.begun(b), t, values[n]*float64(next[n]-t), next[n]
	}
}

// spread takes a register's growth between two readings, which is taken to be even.
func (s *Spreader) spread(time, next int64, v estimator.Verdict, silent bool) {
	w, length := &s.Spec.Window, timeline.Between(time, next)
	for t, end := max(time, w.From), min(next, w.To); t < end && len(s.List) <= MaxRows; {
		b := s.BucketOf(t)
		share := s.of(b)
		inside := float64(min(end, b.End) - t)
		share.Area, share.Covered = share.Area+v.Growth*(inside/length), share.Covered+inside
		share.Reported, share.Doubtful = share.Reported || t == time || next <= b.to, share.Doubtful || v.Doubtful
		share.Estimated = share.Estimated || v.Estimated || v.Growth != 0 && inside < length && (silent && !v.Paused || b.isShortBeside(length) || v.Uneven && b.isStraddled(inside, length))
		if v.Growth != 0 && b.guesses(inside, length, silent) {
			share.guessed += inside
		}
		if v.Unread {
			share.unread, share.lost = share.unread+length, share.lost+inside
			share.Estimated = share.Estimated || share.unread*unreadShare > timeline.Between(b.from, b.to)
		}
		t = b.End
	}
}

// addWholeBuckets is a faster spread for steps of use, through as many known buckets as have a reading at each end. It returns how many steps.
// The first reading must be in the window, and in the bucket that was last used.
func (s *Spreader) addWholeBuckets(p run.Points, doubtful, estimated bool) (steps int) {
	for at, each := s.at, 1; at < len(s.known) && len(s.List) <= MaxRows; at++ {
		b, times := &s.known[at], p.Times[steps:]
		if times[0] != b.Start || b.to != b.End {
			break
		}
		if each >= len(times) || times[each] != b.End { // most have as many steps as the one before
			var found bool
			if each, found = slices.BinarySearch(times, b.End); !found {
				break
			}
		}
		share := s.of(b)
		share.Area, share.Covered = share.Area+(p.Values[steps+each]-p.Values[steps]), share.Covered+float64(b.End-b.Start)
		share.Reported, share.Doubtful, share.Estimated = true, share.Doubtful || doubtful, share.Estimated || estimated
		s.at, steps = at, steps+each
	}
	return steps
}

// addRises is spread for each step of a series that is no register, between readings in one bucket.
func (s *Spreader) addRises(p run.Points) {
	share := s.of(s.BucketOf(p.Times[0]))
	area, last := share.Area, p.Values[0]
	for _, value := range p.Values[1:] {
		// The bits of a fall, or of a rise that overflows, are no less than those of infinity.
		rise := math.Float64bits(value - last)
		area, last = area+math.Float64frombits(rise&-uint64(oneIf(rise < math.Float64bits(math.Inf(1))))), value
	}
	share.Area, share.Covered, share.Reported, share.Doubtful = area, share.Covered+timeline.Between(p.Times[0], p.Times[len(p.Times)-1]), true, true
}

// guesses reports whether a step says little about the part of it that is inside the bucket. It says enough if that is nearly
// all of it, or if the meter is read about once a bucket, or if it is a silence that is brief beside the bucket.
func (b *Bucket) guesses(inside, length float64, silent bool) bool {
	return inside < length*7/8 && (b.isShortBeside(length) || silent && length > timeline.Between(b.from, b.to)/2)
}

func (b *Bucket) isShortBeside(step float64) bool { return step > 1.5*b.length() }

// isStraddled reports whether a step has over an eighth of the bucket's length both inside it and outside.
func (b *Bucket) isStraddled(inside, step float64) bool {
	return min(inside, step-inside) > b.length()/8
}

func (b *Bucket) length() float64 { return timeline.Between(b.Start, b.End) }

// join appends the shares of a later part of the series.
func (s *Spreader) join(later []Share) {
	if n := len(s.List); n > 0 && len(later) > 0 && s.List[n-1].Start == later[0].Start {
		last, next := &s.List[n-1], &later[0]
		last.Area, last.Covered, last.Reported = last.Area+next.Area, last.Covered+next.Covered, last.Reported || next.Reported
		last.vast, last.Estimated = last.vast+next.vast, last.Estimated || next.Estimated
		last.silences.add(next.silences)
		last.silences.only /= 2 // both parts are of one meter
		later = later[1:]
	}
	for _, share := range later {
		share.whole = s.BucketOf(share.Start).length()
		s.List = append(s.List, share)
	}
}

// unreadShare says how much of a bucket may lie between a counter's last readings and their resets, before that makes the figure an estimate.
const unreadShare = 100

// oneIf takes no branch, which readings would mispredict.
func oneIf(holds bool) int {
	if holds {
		return 1
	}
	return 0
}
