package client_test

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"meterline/client"
)

// Meters wander among feeders, and are filed under two at times. One copy differs in half of the districts.
func TestUniqueIDsAreRefusedJustIfAReadingHasTwoValues(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			onVirtualTime(t, func(t *testing.T) {
				s, c := newDistrict(t, 5*seed, 100*oneDay)
				step, spoilt, want := oneOf(s, time.Minute, time.Hour, oneDay), oneOf(s, 0, 99, s.IntN(100)), ""
				for _, meter := range []string{"7", "8", "9"} {
					feeder, stay, copies := "1", oneOf(s, 3, 50, 1000), oneOf(s, 2, 1000)
					for k := range 100 {
						at := s.begins.Add(time.Duration(k) * step)
						if s.IntN(stay) == 0 {
							feeder = oneOf(s, "1", "2", "3")
						}
						if s.add(feeder, meter, at, float64(k)); seed%2 == 1 && meter == "8" && k == spoilt {
							s.add("4", meter, at, -1)
							want = fmt.Sprintf(`meter "8" has different values of "c" at %s under feeders %q and "4";`, at.UTC().Format(time.RFC3339), feeder)
						} else if s.IntN(copies) == 0 {
							s.add("4", meter, at, float64(k))
						}
					}
				}
				s.split()
				err := c.DeclareIDs(t.Context(), client.IDsUnique)
				if want == "" && err != nil || want != "" && (!errors.Is(err, client.ErrInvalid) || !strings.Contains(err.Error(), want)) {
					t.Errorf("got %v, want %q", err, want)
				}
			})
		})
	}
}

func TestUniqueIDsAreRefusedIfTheSecondValueIsNotFinite(t *testing.T) {
	for name, values := range map[string][]float64{
		"a leading NaN": {math.NaN(), 3}, "leading infinities": {math.Inf(1), math.Inf(-1), 3}, "only NaN": {math.NaN(), math.NaN()},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			onVirtualTime(t, func(t *testing.T) {
				s, c := newDistrict(t, 0, 100*oneDay)
				s.add("1", "8", s.begins, 1)
				s.add("1", "8", s.begins.Add(time.Hour), 2)
				for i, value := range values {
					s.add("2", "8", s.begins.Add(time.Duration(i+1)*time.Hour), value)
				}
				if err := c.DeclareIDs(t.Context(), client.IDsUnique); !errors.Is(err, client.ErrInvalid) {
					t.Errorf("got %v", err)
				}
			})
		})
	}
}
