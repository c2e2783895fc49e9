package balance

import "time"

// shareMemory outlasts the dip in the cluster's reported bytes when machines stop, or a lead changes hands.
const shareMemory = 10 * time.Second

// share is the bytes of a mean machine, as far as a split may rest on it. Ranges
// never merge, so a mean that is too low for a moment would do harm for good.
type share struct {
	// peak is the greatest mean of late.
	peak   int64
	peakAt time.Duration
	// The mean may lack ranges that are down until doubtUntil.
	doubtUntil time.Duration
}

func (s *share) note(now time.Duration, around *Surroundings) {
	if around.MeanBytes >= s.peak-s.peak/20 || now-s.peakAt > shareMemory {
		s.peak, s.peakAt = around.MeanBytes, now
	}
	if around.Undercounted {
		s.doubt(now)
	}
}

func (s *share) doubt(now time.Duration) { s.doubtUntil = now + reportLag }
