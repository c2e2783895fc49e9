package keys

import "sort"

// sieve has the ascending starts of some meters' keys.
type sieve struct {
	meters []string
	// at is the place that was last found. Cursors move on in key order, and side by side, so the next is mostly there too.
	at int
}

// Only returns s for just some meters, given as the ascending starts of their keys. The result is for one goroutine, and those are never sent with it.
func (s Selection) Only(meters []string) Selection {
	s.sieve = &sieve{meters: meters}
	return s
}

// MayHaveBetween is false if Only has left out all series from first through last.
func (s *Selection) MayHaveBetween(first, last []byte) bool {
	return s.sieve == nil || s.sieve.meets(first, last)
}

// SkipFrom moves a series on to the first that Only has not left out. It reports false if there is none.
func (s *Selection) SkipFrom(series []byte) (_ []byte, some bool) {
	if s.sieve == nil {
		return series, true
	}
	meter, some := s.sieve.from(series)
	if some && string(series) < meter {
		series = append(series[:0], meter...)
	}
	return series, some
}

func (v *sieve) meets(first, last []byte) bool {
	meter, some := v.from(first)
	return some && meter <= string(last)
}

// from returns the first meter that has keys from a series on.
func (v *sieve) from(series []byte) (meter string, some bool) {
	reaches := func(i int) bool {
		return i == len(v.meters) || v.meters[i] >= string(series[:min(len(series), len(v.meters[i]))])
	}
	if !reaches(v.at) || v.at > 0 && reaches(v.at-1) {
		v.at = sort.Search(len(v.meters), reaches)
	}
	if v.at == len(v.meters) {
		return "", false
	}
	return v.meters[v.at], true
}
