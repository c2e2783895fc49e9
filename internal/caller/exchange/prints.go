package exchange

import (
	"encoding/binary"
	"hash/crc32"
	"math"
	"slices"

	"meterline/internal/points/run"
)

// Prints are hashes of the last two readings before an exchange, as its own feeder had them when it was declared.
// They show which register it is of once those readings have been refiled. Zero is none.
type Prints uint64

const printBits = 25

// printOf is zero for a reading of zero, which many meters share.
func printOf(r run.Reading) Prints {
	if r.Value == 0 {
		return 0
	}
	bytes := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, uint64(r.Time)), math.Float64bits(r.Value))
	return Prints(crc32.ChecksumIEEE(bytes) % (1 << printBits))
}

func (s Sides) prints() (p Prints) {
	for _, r := range s.Before[:min(len(s.Before), 2)] {
		p = p<<printBits | printOf(r)
	}
	return p
}

// match reports whether either is of a reading that some sides have.
func (p Prints) match(s Sides) bool {
	return slices.ContainsFunc(s.Before, func(r run.Reading) bool {
		own := printOf(r)
		return own != 0 && (own == p>>printBits || own == p%(1<<printBits))
	})
}

// takePrints leaves a record's as they are if its feeder has no readings that can be seen.
func (s *Store) takePrints(records []Record) error {
	var places []Place
	for _, r := range records {
		if r.Live() && r.Scope == Open {
			places = append(places, r.place())
		}
	}
	around, err := s.Around(places)
	for i, r := range records {
		if prints := around[r.place()].prints(); prints != 0 {
			records[i].Prints = prints
		}
	}
	return err
}
