package plan

import (
	"errors"
	"sort"
)

// MaxBands bounds those of a group.
const MaxBands = 2048

// Band is the buckets that begin from From on, until the next band. Their rows have its Time in place of their own.
// So bands with one Time, such as all nights of a tariff, give one row.
type Band struct {
	From, Time int64
}

// Bands ascend. The first reaches back without end.
type Bands []Band

// timeOf takes where the last bucket's band was, and moves that to this one's.
func (b Bands) timeOf(start int64, at *int) int64 {
	if start < b[*at].From || *at+1 < len(b) && start >= b[*at+1].From {
		*at = max(sort.Search(len(b), func(i int) bool { return b[i].From > start })-1, 0)
	}
	return b[*at].Time
}

func (s *Steps) checkBands() error {
	for i := range s.Groups {
		bands, isSet := s.Groups[i].Bands.Get()
		sorted := sort.SliceIsSorted(bands, func(i, j int) bool { return bands[i].From < bands[j].From })
		if isSet && (!sorted || len(bands) > MaxBands || i+1 < len(s.Groups) || len(s.Groups[i].Having)+s.Top.K > 0) {
			return errors.New("bands must ascend, and be in the last step")
		}
	}
	return nil
}
