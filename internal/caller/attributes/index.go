package attributes

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"meterline/internal/points/attribute"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// MaxNarrowed bounds the meters that the index gives. A commoner value is not worth following.
const MaxNarrowed = 8192

// common takes the place of meters in the index, for a value that one part gives to over MaxNarrowed.
const common = ""

// mostDigits keep the times of the index within an hour, and so in one file.
const mostDigits = 12

// appendIndexKey returns where the index says that a meter has had a cell. The id's last digits are the time, as a point takes a tenth of the room of a series.
func appendIndexKey(dst []byte, cell, meter string) (series []byte, time int64) {
	stem := meter[:max(len(strings.TrimRight(meter, "0123456789")), len(meter)-mostDigits)]
	time, _ = strconv.ParseInt("0"+meter[len(stem):], 10, 64) // they are digits
	return keys.AppendRecord(dst, keys.SpaceAttributeIndex, cell, stem, strconv.Itoa(len(meter)-len(stem))), time
}

func indexedMeter(stem, channel string, time int64) string {
	digits, _ := strconv.Atoi(keys.Exchanged(channel)) // appendIndexKey wrote it
	if digits == 0 {
		return stem
	}
	return fmt.Sprintf("%s%0*d", stem, digits, time)
}

// Narrow returns ascending meters, among which are all that ever meet some conditions. It reports false if the index knows of no few such.
func (s *Store) Narrow(where attribute.Where) (meters []string, narrowed bool, err error) {
	for _, c := range where {
		some, few, err := s.having(c)
		switch {
		case err != nil:
			return nil, false, err
		case few && narrowed:
			meters = slices.DeleteFunc(meters, func(meter string) bool {
				_, has := slices.BinarySearch(some, meter)
				return !has
			})
		case few:
			meters, narrowed = some, true
		}
	}
	return meters, narrowed, nil
}

func (s *Store) having(c attribute.Condition) (meters []string, few bool, err error) {
	var ids []string
	for _, value := range c.Values {
		if value == "" {
			return nil, false, nil // it is also that of meters with no entry
		}
		ids = append(ids, attribute.CellOf(c.Name, value).IndexID())
	}
	few = true
	err = s.scan(nil, startsOf(keys.SpaceAttributeIndex, ids), func(_, stem, channel string, points []digest.Row) bool {
		for _, p := range points {
			meter := indexedMeter(stem, channel, p.Start)
			meters, few = append(meters, meter), few && meter != common && len(meters) < MaxNarrowed
		}
		return few
	})
	slices.Sort(meters)
	return slices.Compact(meters), few, err
}
