package client_test

import (
	"errors"
	"slices"
	"testing"

	"meterline/client"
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

func TestALostReplacementUncoversNoCopy(t *testing.T) {
	nine, directory := keys.Feeders("9", "9"), keys.Space(keys.SpaceDirectory)
	for name, test := range map[string]struct {
		lost    keys.Spans
		points  int
		doubted bool
	}{
		"its feeder":                   {keys.Spans{nine}, 1, true},
		"a long history":               {keys.Spans{nine}, 10_000, true},
		"its feeder and the directory": {keys.Spans{nine, directory}, 1, true},
		"another feeder":               {keys.Spans{keys.Feeders("5", "5")}, 1, false},
		"the directory":                {keys.Spans{directory}, 1, false},
	} {
		t.Run(name, func(t *testing.T) {
			f, c := start(t, 5)
			f.quarterHours("", "1", 0, test.points)
			f.quarterHours("9", "1", 0, test.points)
			f.quarterHours("5", "2", 0, 1)
			f.lose(test.lost)
			q := client.Query{Feeders: []client.FeederSpan{client.Feeder("")}}
			rows, err := read(t.Context(), c, q)
			if len(rows) > 0 || errors.Is(err, client.ErrUnavailable) != test.doubted {
				t.Fatalf("got %d points and %v", len(rows), err)
			}
			q.Partial = true
			_, err = read(t.Context(), c, q)
			partial, marked := errors.AsType[*client.PartialError](err)
			if marked != test.doubted || marked && (!partial.Missing[0].Lost || partial.Missing[0].From != `feeder "" meter "1"`) {
				t.Errorf("a partial answer ends with %v", err)
			}
			if test.doubted {
				_, err = read(t.Context(), c, client.Query{Meters: []string{"1"}})
				wantError(t, err, client.ErrUnavailable)
			}
		})
	}
}

func TestALostRangeInsideASeriesVouchesForNoRetention(t *testing.T) {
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
}
