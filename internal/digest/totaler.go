package digest

import (
	"meterline/internal/keys"
	"meterline/internal/run"
)

// maxTotalBytes fits a frame. It has room for MaxRows loads, and two parts that were ended for their size.
const maxTotalBytes = 15 << 20

// totaler makes one frame of a total after another. It adds up the series that
// a frame holds whole, and sends a Part of any other.
type totaler struct {
	series     Integrator
	total      Total
	overflowed bool
	key        []byte
	payload    []byte
}

func (t *totaler) addRun(r *run.Run, from, to int64) (work int, err error) {
	before := len(t.series.list)
	err = t.series.addRun(r, from, to)
	if w := &t.series.spec.Window; r.Last >= w.From && r.First < w.To {
		work = r.Count() + len(t.series.list) - before
	}
	return work, err
}

// endSeries appends a record to body, unless the series is whole.
func (t *totaler) endSeries(body, series []byte, from, to int64, ended bool) ([]byte, error) {
	g := &t.series
	if err := g.settle(from, to); err != nil {
		return body, err
	}
	if ended && !g.cut {
		_, _, channel, _ := keys.Cut(series)
		t.total.AddShares(channel, g.Finish())
	} else {
		part := g.part()
		t.payload = appendPart(t.payload[:0], &part)
		body = appendPayloadRecord(body, series, t.payload)
	}
	t.overflowed = t.overflowed || max(len(g.list), t.total.Len()) > MaxRows
	return body, nil
}

// endFrame appends the loads to body.
func (t *totaler) endFrame(body []byte) []byte {
	totals := t.total.Take()
	for _, total := range totals {
		t.key, t.payload = append(append(t.key[:0], totalTag), total.Channel...), appendLoads(t.payload[:0], total.Loads)
		body = appendPayloadRecord(body, t.key, t.payload)
	}
	if t.overflowed || len(body) > maxTotalBytes {
		return appendPayloadRecord(body[:1], overflowKey, nil)
	}
	return body
}
