package exchange

import (
	"encoding/binary"
	"hash/crc32"
	"math"
	"slices"

	"meterline/internal/points/keys"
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

// takePrints leaves a record as it is if its feeder has no readings that can be seen.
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
			records[i].Prints, records[i].Spared = prints, false
		}
	}
	return err
}

// Printer gives prints to records from a backup that has none, by its readings. Each series' come in time order.
type Printer struct {
	records map[keys.Series][]*Record
	feeders keys.Spans
	// latest is the time of the last record.
	latest int64
}

// NewPrinter changes the records in place.
func NewPrinter(records []Record) *Printer {
	p := &Printer{records: map[keys.Series][]*Record{}, latest: keys.MinTime}
	for i := range records {
		if r := &records[i]; r.Live() {
			own := r.register(r.Feeder)
			p.records[own], p.feeders, p.latest = append(p.records[own], r), append(p.feeders, keys.Feeders(r.Feeder, r.Feeder)), max(p.latest, r.Time)
		}
	}
	p.feeders = p.feeders.Disjoint()
	return p
}

// Wants reports whether some keys' readings from a time on may be needed.
func (p *Printer) Wants(span keys.Span, from, _ int64) bool {
	return from < p.latest && len(p.feeders.Near(span)) > 0
}

// Take is for a series' next readings. It never fails.
func (p *Printer) Take(series keys.Series, times []int64, values []float64) error {
	for _, r := range p.records[series] {
		before, _ := slices.BinarySearch(times, r.Time)
		for i := max(before-perSide, 0); i < before; i++ {
			if run.Finite(values[i]) {
				r.Prints = r.Prints>>printBits | printOf(run.Reading{Time: times[i], Value: values[i]})<<printBits
			}
		}
	}
	return nil
}
