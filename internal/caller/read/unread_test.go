package read_test

import (
	"errors"
	"testing"

	"meterline/internal/caller/callertest"
	"meterline/internal/caller/pin"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
)

func TestAPartialReadFailsForACallerWhoDoesNotTakeItsGaps(t *testing.T) {
	w := warmWorld(t)
	w.Kill(5, 6, 7, 8, 9)
	request := callertest.Feeders(1, 2)
	request.Partial = true
	k := w.StartQuery(request)
	w.Run()
	if gaps, err := k.Query().Outcome(); len(gaps) != 1 || err != nil || !errors.Is(k.Op.Err(), route.ErrUnavailable) {
		t.Errorf("it has the gaps %v and %v, and without them %v", gaps, err, k.Op.Err())
	}
}

func TestAReadFailsForPointsOutsideItsPins(t *testing.T) {
	w := warmWorld(t)
	within := func(request read.Request, to int64) read.Request {
		request.From, request.To = 0, to
		return request
	}
	k := &callertest.Task{World: w.World}
	taking := pin.Take(w.Caller.Router, k, pin.Order{Spans: callertest.Feeders(1, 1).Spans, From: 0, To: 100})
	k.Begin(taking)
	w.Run()
	taking.Set().HoldWhole([]string{"21"})
	for name, c := range map[string]struct {
		request read.Request
		rows    int
		err     error
	}{
		"what is pinned":         {within(callertest.Feeders(1, 1), 100), 30, nil},
		"a later feeder too":     {within(callertest.Feeders(1, 2), 100), 0, pin.ErrOutside},
		"an earlier feeder too":  {within(callertest.Feeders(0, 1), 100), 0, pin.ErrOutside},
		"later times":            {within(callertest.Feeders(1, 1), 200), 0, pin.ErrOutside},
		"another feeder's meter": {within(callertest.Meters("20"), 100), 0, pin.ErrOutside},
		"one that went there":    {within(callertest.Meters("21"), 100), 0, nil},
	} {
		c.request.Pins = taking.Set()
		k := w.StartQuery(c.request)
		if w.Run(); !errors.Is(k.Op.Err(), c.err) || c.err == nil && len(k.Rows) != c.rows {
			t.Errorf("%s: %d rows and %v", name, len(k.Rows), k.Op.Err())
		}
	}
}
