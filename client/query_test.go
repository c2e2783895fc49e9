package client

import (
	"errors"
	"testing"
	"time"
)

func TestQueryTimeInTheWrongUnitIsRefused(t *testing.T) {
	day := time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)
	for _, slip := range []time.Time{
		time.Unix(0, day.Unix()), time.Unix(0, day.UnixMilli()), time.UnixMilli(day.Unix()),
		time.Unix(day.UnixMilli(), 0), time.Unix(day.UnixNano(), 0), time.UnixMilli(day.UnixNano()),
	} {
		for _, q := range []Query{{All: true, From: slip}, {All: true, To: slip}} {
			if err := q.Validate(); !errors.Is(err, ErrInvalid) {
				t.Errorf("%v gave %v", slip, err)
			}
			if q.TrustTimes = true; q.Validate() != nil {
				t.Errorf("%v was not trusted", slip)
			}
		}
	}
	for _, sound := range []time.Time{day, time.Unix(0, 0), day.AddDate(7973, 0, 0), day.AddDate(-500, 0, 0)} {
		if err := (Query{All: true, From: sound, To: sound}).Validate(); err != nil {
			t.Error(err)
		}
	}
}
