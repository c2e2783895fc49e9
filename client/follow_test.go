package client_test

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"meterline/client"
)

// BenchmarkNothingToFollow has the emptiest of answers, so that what following costs shows most.
func BenchmarkNothingToFollow(b *testing.B) {
	f := newFakeOnSockets(b, 5, plain)
	recent := func(feeder int) client.Query {
		return client.Query{Feeders: []client.FeederSpan{client.Feeder(strconv.Itoa(feeder))}, From: time.Now().Add(-5 * time.Minute)}
	}
	for _, off := range []bool{true, false} {
		config := client.Config{Addrs: f.addrs, NoFollow: off}
		b.Run(fmt.Sprint("no-repeats/NoFollow=", off), func(b *testing.B) {
			c := f.client(b, config)
			for feeder := 0; b.Loop(); feeder++ {
				drain(b, c.Query(b.Context(), recent(feeder)))
			}
		})
		b.Run(fmt.Sprint("cold/NoFollow=", off), func(b *testing.B) {
			for b.Loop() {
				c, err := client.New(config)
				must(b, err)
				drain(b, c.Query(b.Context(), recent(1)))
				c.Close()
			}
		})
	}
}
