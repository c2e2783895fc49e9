package write

import (
	"fmt"

	"meterline/internal/points/keys"
)

// ExpiredError says that some points of a write were too old to be kept, and that all the others are saved.
type ExpiredError struct {
	// Points are the keys that were refused, and Horizon is a time that all lie before.
	Points  []keys.Key
	Horizon int64
}

func (e *ExpiredError) Error() string {
	return fmt.Sprintf("%d points are older than the retention", len(e.Points))
}

// NoteExpired finds the points that a range has left out of a piece that it saved.
func (r *Rounds) NoteExpired(from, to int, horizon int64) {
	for i := from; i < to; i++ {
		if series, at, _ := r.Points.Point(i); at < horizon && series[0] == keys.SpacePoints {
			if r.expired == nil {
				r.expired = &ExpiredError{Horizon: horizon}
			}
			r.expired.Points, r.expired.Horizon = append(r.expired.Points, r.Points.Key(i)), max(r.expired.Horizon, horizon)
		}
	}
}
