package admin

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"

	"meterline/internal/caller/route"
	"meterline/internal/points/keys"
)

// Place is a position in the key space. The zero value is its start. Its text form is safe in a URL.
type Place struct {
	series string
	// sinceMinTime makes the zero value the least key.
	sinceMinTime uint64
}

// FeederPlace is where a feeder's points begin.
func FeederPlace(feeder string) (Place, error) {
	return placeOfIDs(func() keys.Span { return keys.Feeders(feeder, feeder) }, feeder)
}

// MeterPlace is where a meter's points under one feeder begin.
func MeterPlace(feeder, meter string) (Place, error) {
	return placeOfIDs(func() keys.Span { return keys.Meter(feeder, meter) }, feeder, meter)
}

// DirectoryPlace is where the list of a meter's feeders begins.
func DirectoryPlace(meter string) (Place, error) {
	return placeOfIDs(func() keys.Span { return keys.Directory(meter) }, meter)
}

func placeOfIDs(span func() keys.Span, ids ...string) (Place, error) {
	for _, id := range ids {
		if err := keys.CheckName("id", id, keys.MaxIDLength); err != nil {
			return Place{}, fmt.Errorf("%w: %w", route.ErrInvalid, err)
		}
	}
	return placeOf(span().Start), nil
}

const signBit = 1 << 63

func placeOf(k keys.Key) Place { return Place{k.Series, uint64(k.Time) ^ signBit} }

func (p Place) key() keys.Key {
	return keys.Key{Series: p.series, Time: int64(p.sinceMinTime ^ signBit)}
}

// String describes the place for people.
func (p Place) String() string { return p.key().String() }

// MarshalText implements encoding.TextMarshaler.
func (p Place) MarshalText() ([]byte, error) {
	return base64.RawURLEncoding.AppendEncode(nil, append(binary.AppendUvarint(nil, p.sinceMinTime), p.series...)), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Place) UnmarshalText(text []byte) error {
	raw, err := base64.RawURLEncoding.AppendDecode(nil, text)
	if since, size := binary.Uvarint(raw); err == nil && size > 0 {
		place := Place{string(raw[size:]), since}
		if len(place.series) <= keys.MaxSeriesLength+1 && keys.Everything.Contains(place.key()) {
			*p = place
			return nil
		}
	}
	return fmt.Errorf("%w: %.32q is not a place in the key space", route.ErrInvalid, text)
}
