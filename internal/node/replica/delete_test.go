package replica

import (
	"slices"
	"strings"
	"testing"

	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

func TestDeletesWithLongNamesShareNoEntry(t *testing.T) {
	for length, want := range map[int]int{8: 4, keys.MaxChannelLength: 1} {
		var d deleting
		for range 16 {
			d.tickets = append(d.tickets, &ticket{state: returned, selects: &protocol.EraseRequest{
				Spans:    slices.Repeat([]keys.Span{keys.Meter("7", "1")}, protocol.MaxEraseSpans),
				Channels: slices.Repeat([]string{strings.Repeat("c", length)}, protocol.MaxEraseChannels),
			}})
		}
		if got := len(d.nextTogether(func(func() bool) bool { return false })); got != want {
			t.Errorf("with names of %d bytes, %d deletes share an entry, want %d", length, got, want)
		}
	}
}
