package batch

import (
	"fmt"
	"strings"
	"testing"

	"meterline/internal/points/keys"
)

func TestLongKeysEndABatchByTheirWeight(t *testing.T) {
	const limit = 64 << 10
	for channel, heavy := range map[string]bool{"power.kw": false, strings.Repeat("c", keys.MaxChannelLength): true} {
		var b Builder
		for meter := range 100_000 {
			b.Add(keys.AppendSeries(nil, "14", fmt.Sprint(meter), channel), 0, 1.5)
		}
		b.Sort()
		encoded, taken := b.Encode(nil, 0, b.Len(), limit)
		weight := Batch(encoded).Weight()
		if found, err := Batch(encoded).Inspect(); err != nil || found.Weight != weight {
			t.Errorf("a batch that weighs %d is found to weigh %d: %v", weight, found.Weight, err)
		}
		if weight > limit || weight < limit*9/10 || weight > len(encoded) != heavy || taken*len(channel) > keyBytesPerByte*limit {
			t.Errorf("%d channels of %d bytes take %d bytes and weigh %d", taken, len(channel), len(encoded), weight)
		}
	}
}
