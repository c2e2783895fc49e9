package store

import (
	"math"
	"slices"

	"meterline/internal/points/keys"
	"meterline/internal/storage/store/head"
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
// middle. It reports false if it knows of fewer than two keys. It never waits for the disk.
func (s *Store) SplitKey(byLoad bool) (keys.Key, bool) {
	s.caughtUp()
	v := s.view.Load()
	var samples []weightedKey
	if byLoad {
		samples = appendEvenly(nil, s.load.samples(), loadSamples, v.span)
	} else {
		samples = v.byteSamples()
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

// maxByteSamples bounds what the loop has to sort, however large the store.
const maxByteSamples = 8192

func (v *view) byteSamples() []weightedKey {
	var passed int64
	samples := appendHeadSamples(nil, v.head, v.span)
	for _, l := range v.layers {
		if l.head != nil {
			samples = appendHeadSamples(samples, l.head, l.span)
			continue
		}
		for key, weight := range l.file.index.Samples() {
			if !l.span.Contains(key) {
				continue
			}
			if passed += max(weight, 1); passed*maxByteSamples >= v.bytes {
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
