package client_test

import (
	"slices"
	"testing"

	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// lose has every scan of some keys find nothing but a mark of loss.
func (f *fake) lose(lost keys.Spans) {
	for _, span := range lost {
		f.Split(span.Start)
		f.Split(span.End)
	}
	f.Remove(func(row routetest.Row) bool { return lost.Overlaps(keys.Meter(row.Feeder, row.Meter)) })
	f.on(protocol.MethodScan, func(c call) ([][]byte, error) {
		scan := routetest.Decode[protocol.ScanRequest](c.request)
		frames, err := f.honest(c)
		at := slices.IndexFunc(lost, func(span keys.Span) bool { return span.Contains(scan.Selection.Span.Start) })
		var head protocol.ScanFrame
		body, _ := head.UnmarshalMsg(frames[0])
		if at < 0 || head.Fault.Code != protocol.OK {
			return frames, err
		}
		if head.Lost = &lost[at]; scan.Digest == nil {
			body = nil // the directory's entries
		}
		return [][]byte{append(routetest.Encode(&head), body...)}, nil
	})
}

func TestALostRangeInsideASeriesVouchesForNoRetention(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		points, series := keys.Space(keys.SpacePoints), keys.AppendSeries(nil, "7", "1", "kw")
		first, second := keys.Key{Series: string(series), Time: 100}, keys.Key{Series: string(series), Time: 200}
		lost := keys.Spans{{Start: points.Start, End: first}, {Start: first, End: second}, {Start: second, End: points.End}}
		for _, spared := range []int{0, 1} {
			f, c := start(t, 5)
			f.lose(lost[spared:])
			if whole, err := c.SomeRangeIsWhole(t); err != nil || whole != (spared > 0) {
				t.Errorf("with %d ranges spared: %v, %v", spared, whole, err)
			}
		}
	})
}
