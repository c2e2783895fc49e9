package client_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

var newYear = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)

func minute(n int) time.Time { return newYear.Add(time.Duration(n) * time.Minute) }

func (f *fake) put(feeder, meter, channel string, at int, value float64) {
	f.Send(keys.Series{Feeder: feeder, Meter: meter, Channel: channel}, minute(at).UnixNano(), value)
}

func TestADeleteByFeederGoesOnWhileAnUnusedEmptyFeederIsDown(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f := newFake(t, 10, plain)
		f.put("9", "1", "kw", 0, 2)
		f.Split(keys.EmptyFeeder.Start)
		f.Split(keys.EmptyFeeder.End)
		f.Move(keys.EmptyFeeder.Start, 5, 6, 7, 8, 9)
		f.kill(5, 6, 7)
		f.handle(func(c call) ([][]byte, error) {
			if c.method == protocol.MethodTicket || c.method == protocol.MethodDelete {
				return answer(&protocol.WriteResult{Ticket: 1})
			}
			return f.honest(c)
		})
		c := f.client(t, client.Config{})
		must(t, c.Delete(t.Context(), client.Query{Meters: []string{"1"}}))
		must(t, c.Delete(t.Context(), client.Query{Feeders: []client.FeederSpan{client.Feeder("9")}}))

		// Nor does it first wait out its patience.
		soon, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		defer cancel()
		must(t, f.client(t, client.Config{Patience: time.Hour}).Delete(soon, client.Query{Feeders: []client.FeederSpan{client.Feeder("9")}}))
	})
}

func TestACorrectionFindsItsFeederThoughTheDirectoryHasLostIt(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		f.put("9", "1", "kw", 0, 1)
		directory := keys.Space(keys.SpaceDirectory)
		f.on(protocol.MethodScan, func(c call) ([][]byte, error) {
			scan := routetest.Decode[protocol.ScanRequest](c.request)
			if !directory.Contains(scan.Selection.Span.Start) {
				return f.honest(c)
			}
			return answer(&protocol.ScanFrame{Covered: scan.Selection.Span, Lost: &directory, Last: true})
		})
		must(t, c.Write(t.Context(), []client.Point{{Meter: "1", Channel: "kw", Time: newYear.UnixNano(), Value: 2}}))
		if rows := f.Rows(); len(rows) != 1 || rows[0].Value != 2 {
			t.Errorf("%v is stored", rows)
		}
	})
}

func TestAQueryThatOverlapsAReplacementHasTheReadingOnce(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		f.put("", "1", "kw", 0, 1)
		f.on(protocol.MethodScan, func(c call) ([][]byte, error) {
			if nine.Covers(routetest.Decode[protocol.ScanRequest](c.request).Selection.Span) {
				f.put("9", "1", "kw", 0, 2)
			}
			return f.honest(c)
		})
		rows, err := readRows(t.Context(), c, client.Query{Feeders: []client.FeederSpan{client.Feeder(""), client.Feeder("9")}})
		if must(t, err); len(rows) != 1 {
			t.Errorf("a whole answer has %v", rows)
		}
	})
}

func TestABatchIsRefusedWholeForTooManyLookUps(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		const meters, feeders, each = 40, 3, 2
		f, c := start(t, 5)
		var b client.Batch
		for meter := range meters {
			for _, feeder := range []string{"", "1", "2", "3"} {
				f.put(feeder, fmt.Sprint(meter), "kw", 9, 1)
			}
			for at := range each {
				must(t, b.Add(client.Point{Meter: fmt.Sprint(meter), Channel: "kw", Time: minute(at).UnixNano(), Value: 7}))
			}
		}
		b.MaxLookUps = meters*feeders*each - 1
		if wantError(t, c.WriteBatch(t.Context(), &b), client.ErrRefused, client.ErrManyLookUps); f.Saves(7) > 0 {
			t.Error("points are saved")
		}
		b.MaxLookUps++
		if must(t, c.WriteBatch(t.Context(), &b)); f.Saves(7) != meters*each {
			t.Errorf("%d points are saved", f.Saves(7))
		}
	})
}
