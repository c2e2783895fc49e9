package verify

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"sort"
	"sync"
	"time"

	"meterline/internal/lab/check/history"
)

const never = time.Duration(math.MaxInt64)

// model is every key that any write named, whatever its outcome.
type model struct {
	series   map[history.Series]*series
	byFeeder []*series
	byMeter  map[string][]*series
}

type series struct {
	history.Series
	versions []version
	keys     []key // by time
	// mu guards what reads note in the keys. Their due times change only in the first pass.
	mu sync.Mutex
}

// version is one write's value for one key.
type version struct {
	time  int64
	bits  uint64
	write *history.Call
}

type key struct {
	time     int64
	versions []version
	// due is the end of the first call that acknowledged or returned the key. Later queries must return it.
	due     time.Duration
	witness int64
	// audited means that a query that began after the last fault had to return it.
	audited bool
	// sightings is kept only for keys that were written with different values.
	sightings *[]sighting
	removals  []*removal
}

// sighting is what one read said of one key.
type sighting struct {
	read       int64
	start, end time.Duration
	state      register
}

func newModel() *model {
	return &model{series: map[history.Series]*series{}, byMeter: map[string][]*series{}}
}

func (m *model) add(w *history.Write) {
	call := w.Call
	for _, run := range w.Runs {
		s := m.series[run.Series]
		if s == nil {
			s = &series{Series: run.Series}
			m.series[run.Series] = s
			m.byFeeder = append(m.byFeeder, s)
			m.byMeter[s.Meter] = append(m.byMeter[s.Meter], s)
		}
		for i, t := range run.Times {
			s.versions = append(s.versions, version{t, math.Float64bits(run.Values[i]), &call})
		}
	}
}

// index groups the versions into keys, once all writes are added.
func (m *model) index() {
	slices.SortFunc(m.byFeeder, func(a, b *series) int { return compareByFeeder(a.Series, b.Series) })
	for _, s := range m.byFeeder {
		slices.SortFunc(s.versions, func(a, b version) int { return cmp.Compare(a.time, b.time) })
		for rest := s.versions; len(rest) > 0; {
			n := 1
			for n < len(rest) && rest[n].time == rest[0].time {
				n++
			}
			s.keys = append(s.keys, newKey(rest[:n]))
			rest = rest[n:]
		}
	}
}

func newKey(versions []version) key {
	k := key{time: versions[0].time, versions: versions, due: never}
	for _, v := range versions {
		if v.write.Outcome == history.Acknowledged {
			k.oweAfter(v.write)
		}
		if v.bits != versions[0].bits && k.sightings == nil {
			k.sightings = new([]sighting)
		}
	}
	return k
}

func (k *key) oweAfter(c *history.Call) {
	if c.End < k.due {
		k.due, k.witness = c.End, c.ID
	}
}

func (k *key) sight(r *history.Read, state register) {
	if k.sightings != nil {
		*k.sightings = append(*k.sightings, sighting{r.ID, r.Start, r.End, state})
	}
}

func (k *key) acknowledgedBefore(t time.Duration) bool {
	return slices.ContainsFunc(k.versions, func(v version) bool {
		return v.write.Outcome == history.Acknowledged && v.write.End < t
	})
}

// source returns a write of that value that began by the given time: one that was not refused, if there is any.
func (k *key) source(bits uint64, by time.Duration) *history.Call {
	var found *history.Call
	for _, v := range k.versions {
		if v.bits == bits && v.write.Start <= by && (found == nil || found.Outcome == history.Refused) {
			found = v.write
		}
	}
	return found
}

// from returns the keys at or after a time. The series may be nil.
func (s *series) from(t int64) []key {
	if s == nil {
		return nil
	}
	return s.keys[sort.Search(len(s.keys), func(i int) bool { return s.keys[i].time >= t }):]
}

func (m *model) keys() iter.Seq2[*series, *key] {
	return func(yield func(*series, *key) bool) {
		for _, s := range m.byFeeder {
			for i := range s.keys {
				if !yield(s, &s.keys[i]) {
					return
				}
			}
		}
	}
}

// selected lists the series that a query asks for.
func (m *model) selected(q history.Query) []*series {
	var found []*series
	for _, meter := range q.Meters {
		found = append(found, m.byMeter[meter]...)
	}
	if len(q.Meters) == 0 {
		first := sort.Search(len(m.byFeeder), func(i int) bool { return compareIDs(m.byFeeder[i].Feeder, q.FirstFeeder) >= 0 })
		end := sort.Search(len(m.byFeeder), func(i int) bool { return compareIDs(m.byFeeder[i].Feeder, q.LastFeeder) > 0 })
		found = append(found, m.byFeeder[first:end]...)
	}
	return slices.DeleteFunc(found, func(s *series) bool { return !selects(q, s.Series) })
}

func selects(q history.Query, s history.Series) bool {
	return (q.Channel == "" || q.Channel == s.Channel) &&
		(len(q.Meters) == 0 || slices.Contains(q.Meters, s.Meter)) &&
		(q.FirstFeeder == "" || compareIDs(q.FirstFeeder, s.Feeder) <= 0 && compareIDs(s.Feeder, q.LastFeeder) <= 0)
}

func compareByMeter(a, b history.Series) int {
	return cmp.Or(compareIDs(a.Meter, b.Meter), cmp.Compare(a.Channel, b.Channel))
}

func compareByFeeder(a, b history.Series) int {
	return cmp.Or(compareIDs(a.Feeder, b.Feeder), compareByMeter(a, b))
}
