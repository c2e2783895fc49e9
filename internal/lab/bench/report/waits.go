// Package report records what a benchmark saw, and prints and merges the results.
package report

import (
	"encoding/json"
	"math"
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"
)

// Millis is a wait in milliseconds. An endless one is +Inf, and null in JSON.
type Millis float64

// MarshalJSON implements json.Marshaler.
func (m Millis) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(m), 1) {
		return []byte("null"), nil
	}
	return json.Marshal(float64(m))
}

// Waits is a distribution of waits, some of which may be endless.
type Waits struct {
	// finite is in microseconds.
	finite  *hdr.Histogram
	endless int64
}

const longestWait = time.Hour

// newWaits keeps waits to the given number of significant digits.
func newWaits(digits int) Waits { return Waits{finite: hdr.New(1, longestWait.Microseconds(), digits)} }

func (w *Waits) add(wait time.Duration) {
	_ = w.finite.RecordValue(min(max(wait, 0), longestWait).Microseconds()) // It is in range.
}

func (w *Waits) merge(other Waits) {
	w.finite.Merge(other.finite)
	w.endless += other.endless
}

// Count returns the number of waits, endless ones included.
func (w Waits) Count() int64 { return w.finite.TotalCount() + w.endless }

// Endless returns the number of errors and wrong answers.
func (w Waits) Endless() int64 { return w.endless }

// Served leaves out the endless waits.
func (w Waits) Served() Waits { return Waits{finite: w.finite} }

// Percentile returns the least wait that the given percentage did not exceed.
func (w Waits) Percentile(percent float64) Millis {
	// The small subtraction keeps rounding from turning 99.9% of 1,000 into the 1,000th.
	rank := math.Ceil(percent/100*float64(w.Count()) - 1e-7)
	finite := float64(w.finite.TotalCount())
	switch {
	case rank > finite:
		return Millis(math.Inf(1))
	case rank <= 0:
		return 0
	}
	return Millis(w.finite.ValueAtPercentile(100*rank/finite)) / 1000
}

// storedWaits is what merging needs.
type storedWaits struct {
	Endless int64 `json:"endless"`
	// Histogram is HdrHistogram's compressed V2 form, in microseconds.
	Histogram string `json:"histogram"`
}

// MarshalJSON implements json.Marshaler.
func (w Waits) MarshalJSON() ([]byte, error) {
	encoded, err := w.finite.Encode(hdr.V2CompressedEncodingCookieBase)
	if err != nil {
		return nil, err
	}
	return json.Marshal(struct {
		Count int64  `json:"count"`
		P50   Millis `json:"p50_ms"`
		P99   Millis `json:"p99_ms"`
		P999  Millis `json:"p99_9_ms"`
		Max   Millis `json:"max_ms"`
		storedWaits
	}{w.Count(), w.Percentile(50), w.Percentile(99), w.Percentile(99.9), w.Percentile(100), storedWaits{w.endless, string(encoded)}})
}

// UnmarshalJSON implements json.Unmarshaler.
func (w *Waits) UnmarshalJSON(data []byte) (err error) {
	var stored storedWaits
	if err := json.Unmarshal(data, &stored); err != nil {
		return err
	}
	w.endless = stored.Endless
	w.finite, err = hdr.Decode([]byte(stored.Histogram))
	return err
}
