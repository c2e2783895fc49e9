package tickets

import (
	"strconv"
	"testing"
	"time"

	"meterline/internal/cluster/turns"
	"meterline/internal/points/keys"
)

func TestListingsAreBoundedAndStayWithTheirRange(t *testing.T) {
	const room = 100 << 10
	var l listings
	here, elsewhere := keys.Feeders("1", "1"), keys.Feeders("2", "2")
	series := func(meter int) []byte { return keys.AppendSeries(nil, "1", strconv.Itoa(meter), "kw") }
	for meter := range 10_000 {
		l.add(0, []string{string(turns.PairOf(series(meter)))}, &listing{voucher{here, 7}, 1}, room)
	}
	if held := (len(l.fresh) + len(l.old)) * listingBytes; held > room || held < room/3 {
		t.Errorf("it holds %d bytes", held)
	}
	has := func(now time.Duration, span keys.Span) bool {
		return l.among(now, batchOf(series(9999), 1), span, 2).AskedAt == 7
	}
	if has(0, elsewhere) || !has(listingLife, here) || has(2*listingLife, here) {
		t.Error("a listing is to last for one life or two, and only in the range that asked for it")
	}
}
