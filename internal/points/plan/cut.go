package plan

import (
	"cmp"
	"errors"
	"time"

	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// Cut is a Bucket as it travels. It has fixed buckets if Width is set, or else those of Calendar if that is, or else one.
type Cut struct {
	Width, Origin int64
	Calendar      digest.Buckets
}

// Cut returns buckets that are right for the times from <= t < to.
func (b Bucket) Cut(from, to int64) (c Cut, err error) {
	switch {
	case b.Fixed && (b.Every <= 0 || b.Months != 0):
		return c, errors.New("a fixed bucket needs a positive length, and cannot be of months")
	case b.Fixed:
		return Cut{Width: int64(b.Every), Origin: b.Origin}, nil
	case b.Every != 0 || b.Months != 0:
		c.Calendar, err = digest.NewBuckets(b.Every, b.Months, cmp.Or(b.Zone, time.UTC), from, to)
	}
	return c, err
}

// Around returns the time of the row that t belongs to, and the first time after t that does not.
func (c *Cut) Around(t int64) (start, end int64) {
	switch {
	case c.Width > 0:
		into := modulo(modulo(t, c.Width)-modulo(c.Origin, c.Width), c.Width)
		return max(t, keys.MinTime+into) - into, min(t, keys.MaxTime-(c.Width-into)) + (c.Width - into)
	case len(c.Calendar.Zone) > 0:
		return c.Calendar.Around(t)
	}
	return 0, keys.MaxTime
}

func modulo(a, b int64) int64 {
	if a %= b; a < 0 {
		return a + b
	}
	return a
}
