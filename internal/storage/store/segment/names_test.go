package segment

import (
	"fmt"
	"strings"
	"testing"
)

func TestLongNamesOfShortSeriesTakeLittleMemory(t *testing.T) {
	var w nameWriter
	prefix, most := strings.Repeat("c", 500), 0
	for i := range int64(100_000) {
		w.endSeries(fmt.Append(nil, prefix, i), 0, 20*i)
		most = max(most, len(w.table.names))
	}
	if most > 6<<20 {
		t.Errorf("%d MiB of names were held for a table that is never written", most>>20)
	}
}
