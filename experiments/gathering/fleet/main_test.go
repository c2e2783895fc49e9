package main

import (
	"testing"
	"time"
)

// Its couriers are as busy as those of 1,000 servers with the whole load, and its ranges those of a cluster that has been presplit.
func TestWritesCatchUpWithinFiveSecondsOfSevenDeaths(t *testing.T) {
	*servers, *pointRanges, *rate, *batchPoints = 200, 3.5, 400, 150
	*stall, *ramp, *kill, *seconds, *reportEvery = 0, 3*time.Second, 7*time.Second, 12, 1
	saved := 0
	for _, p := range run()[7:] {
		saved += p.saved
	}
	if offered := 5 * *rate; saved < offered*9/10 {
		t.Errorf("%d of %d batches were saved", saved, offered)
	}
}
