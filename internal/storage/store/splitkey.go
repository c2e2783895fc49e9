package store

import (
	"math"
	"slices"

	"meterline/internal/points/keys"
	"meterline/internal/storage/store/head"
	"meterline/internal/storage/store/segment"
)

type weightedKey struct {
	key    keys.Key
	weight int64
}

// cuts lists the kinds of place to split at, best first: the key that starts
// the unit which holds a sample, and how far from the middle that may be.
var cuts = []struct {
	start     func(keys.Key) keys.Key
	tolerance float64
}{
	{func(k keys.Key) keys.Key {
		feeder, _, _, _ := keys.Cut(k.Series)
		return keys.First(k.Series[:1+len(feeder)])
	}, 0.1},
	{func(k keys.Key) keys.Key {
		_, _, channel, _ := keys.Cut(k.Series)
		return keys.First(k.Series[:len(k.Series)-len(channel)])
	}, 0.3},
	{func(k keys.Key) keys.Key { return keys.First(k.Series) }, 0.3},
	{func(k keys.Key) keys.Key { return k }, 0.5},
}

// SplitKey returns a key that halves the store's bytes, or its recent reads and
// writes. It falls between feeders or meters if that is near enough to the
// middle. It reports false if it knows of fewer than two keys. It never waits for the disk,
// so it also reports false until Scrub has fetched the indexes that it needs.
func (s *Store) SplitKey(byLoad bool) (keys.Key, bool) {
	s.caughtUp()
	v := s.view.Load()
	var samples []weightedKey
	if byLoad {
		samples = appendEvenly(nil, s.load.samples(), loadSamples, v.span)
	} else if drawn := v.drawLayers(); s.haveIndexes(drawn) {
		samples = v.byteSamples(drawn)
	}
	slices.SortFunc(samples, func(a, b weightedKey) int { return a.key.Compare(b.key) })
	var total int64
	for _, sample := range samples {
		total += sample.weight
	}
	for _, cut := range cuts {
		var best keys.Key
		var left int64
		least := math.Inf(1)
		for i := 1; i < len(samples); i++ {
			left += samples[i-1].weight
			offCentre := math.Abs(float64(left)/float64(total) - 0.5)
			if at := cut.start(samples[i].key); offCentre < least && samples[i-1].key.Less(at) {
				best, least = at, offCentre
			}
		}
		if least <= cut.tolerance {
			return best, true
		}
	}
	return keys.Key{}, false
}

// These bound what the loop has to sort, and the indexes that it needs, however large the store.
const maxByteSamples, maxDrawnLayers = 8192, 128

// drawnLayer stands for weight times its own bytes.
type drawnLayer struct {
	*layer
	weight float64
	index  *segment.Index
}

// drawLayers returns all file layers, or else some at even steps through their bytes.
func (v *view) drawLayers() (drawn []drawnLayer) {
	var passed int64
	for _, l := range v.layers {
		if passed += l.bytes; l.file != nil && (len(v.layers) <= maxDrawnLayers || passed*maxDrawnLayers >= v.bytes) {
			drawn, passed = append(drawn, drawnLayer{l, float64(passed) / float64(l.bytes), l.file.index.get()}), 0
		}
	}
	return drawn
}

// haveIndexes reports whether the indexes at hand are enough. Those that are not are left for Scrub to fetch.
// A cache that is small for its store may never hold them all, so after that any will do.
func (s *Store) haveIndexes(drawn []drawnLayer) bool {
	if !slices.ContainsFunc(drawn, func(d drawnLayer) bool { return d.index == nil }) || s.splitIndexes.CompareAndSwap(indexesFetched, indexesUnasked) {
		return true
	}
	s.splitIndexes.Store(indexesAsked)
	return false
}

// The states of Store.splitIndexes.
const indexesUnasked, indexesAsked, indexesFetched = 0, 1, 2

func (e *Engine) fetchSplitIndexes() {
	for _, s := range e.Stores() {
		if s.splitIndexes.Load() == indexesAsked {
			for _, d := range s.view.Load().drawLayers() {
				e.indexOf(d.file)
			}
			s.splitIndexes.Store(indexesFetched)
		}
	}
}

func (v *view) byteSamples(drawn []drawnLayer) []weightedKey {
	samples := appendHeadSamples(nil, v.head, v.span)
	for _, l := range v.layers {
		if l.head != nil {
			samples = appendHeadSamples(samples, l.head, l.span)
		}
	}
	var passed int64
	for _, d := range drawn {
		if d.index == nil {
			continue
		}
		for key, bytes := range d.index.Samples() {
			if !d.span.Contains(key) {
				continue
			}
			if passed += max(int64(float64(bytes)*d.weight), 1); passed*maxByteSamples >= v.bytes {
				samples, passed = append(samples, weightedKey{key, passed}), 0
			}
		}
	}
	return samples
}

// appendHeadSamples counts a byte a point, which is about what they will take on disk.
func appendHeadSamples(samples []weightedKey, h *head.Head, span keys.Span) []weightedKey {
	sampled, points := h.Samples()
	return appendEvenly(samples, sampled, points, span)
}

func appendEvenly(samples []weightedKey, sampled []keys.Key, total int64, span keys.Span) []weightedKey {
	for _, key := range sampled {
		if span.Contains(key) {
			samples = append(samples, weightedKey{key, max(total/int64(len(sampled)), 1)})
		}
	}
	return samples
}
