// Package presplit chooses the ranges of a young cluster from samples of its first writes, so that they can be cut and placed while they are empty.
//
// A batch whose meters are scattered is a sample of all keys. Its sender takes a Sample of it to the ranges' leaders. Each keeps a Pool, and when that is full deals a Plan over the nodes.
// Nothing here bears on what is saved. See journal/presplitting.md.
package presplit

import (
	"bytes"
	"hash/crc32"
	"slices"

	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
)

const (
	// A node's share is so many ranges of points, and of the directory.
	pointRanges, directoryRanges = 3.5, 1
	// RangesPerNode is what a cluster has once it is cut.
	RangesPerNode = pointRanges + directoryRanges

	// In a cluster of under leastNodes, half of the nodes have a seat in any range, so little would have to move.
	leastNodes = 10
	// A cluster with emptyBytes for each node has too much to move in a hurry.
	emptyBytes = 512 << 10

	// One meter in thinning is sampled.
	thinning = 32
	// LeastPoints is the size of the smallest batch that gives enough.
	LeastPoints = 8 * thinning
)

// Young reports whether a cluster wants samples.
func Young(nodes, ranges int, bytes int64) bool {
	return nodes >= leastNodes && ranges < nodes && bytes < int64(nodes)*emptyBytes
}

// Sample is some keys of one space. It is sent as a write that stores nothing.
type Sample struct {
	Keys *batch.Builder
	// Weight is the number of ranges that each stands for.
	Weight float64
}

// Take returns the keys of some of the meters in sorted points, and their directory entries, for a cluster of so many nodes.
func Take(points *batch.Builder, nodes int) (meters, entries Sample) {
	meters.Keys, entries.Keys = new(batch.Builder), new(batch.Builder)
	var last, entry []byte
	for i := range points.Len() {
		series, _, _ := points.Point(i)
		_, meter, channel, _ := keys.Cut(series)
		// Every batch gives the same meters, so that a small fleet cannot pass for a large one.
		if pair := series[:len(series)-len(channel)]; isSampled(meter) && !bytes.Equal(pair, last) {
			last, entry = pair, keys.AppendDirectoryEntry(entry[:0], series)
			meters.Keys.Add(append(slices.Clip(pair), anyChannel...), 0, 0)
			entries.Keys.Add(entry, 0, 0)
		}
	}
	share := float64(nodes) / float64(max(meters.Keys.Len(), 1))
	meters.Weight, entries.Weight = share*pointRanges, share*directoryRanges
	return meters, entries
}

// IsScattered reports whether some sorted points could be a sample of a fleet: they have many feeders, with few meters of each, or no feeder at all.
// A district's meters may have ids from all over the directory, but its loader has no reason to wait for that to be cut.
func IsScattered(points *batch.Builder) bool {
	var lastFeeder, lastMeter []byte
	feeders, meters := 0, 0
	for i := range points.Len() {
		series, _, _ := points.Point(i)
		feeder, meter, _, _ := keys.Cut(series)
		if !bytes.Equal(feeder, lastFeeder) {
			feeders, meters = feeders+1, meters+1
		} else if !bytes.Equal(meter, lastMeter) {
			meters++
		}
		lastFeeder, lastMeter = feeder, meter
	}
	return meters >= LeastPoints && (feeders*mostPerFeeder >= meters || keys.EmptyFeeder.Contains(points.Key(points.Len()-1)))
}

// A scattered batch has up to mostPerFeeder meters of its mean feeder.
const mostPerFeeder = 64

// anyChannel makes a series of a meter.
const anyChannel = "-"

// isSampled mixes the checksum, which is linear, and would follow any pattern in the ids.
func isSampled(meter []byte) bool {
	return uint64(crc32.ChecksumIEEE(meter))*0x9e3779b97f4a7c15>>32%thinning == 0
}
