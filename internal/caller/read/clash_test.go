package read_test

import (
	"errors"
	"strings"
	"testing"

	"meterline/internal/caller/callertest"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/declared"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// clashingWorld has a unique id whose last reading is 7 on feeders 1 and 3, and 5 on feeder 9.
func clashingWorld(t *testing.T) (w *world, set func(feeder string, value float64), request read.Request) {
	w = newWorld(t, 1, 5)
	w.Cluster.IDs = declared.IDsUnique
	set = func(feeder string, value float64) {
		w.Cluster.Load(keys.Series{Feeder: feeder, Meter: "m", Channel: "kw"}, []int64{1, 2}, []float64{1, value})
	}
	set("1", 7)
	set("3", 7)
	set("9", 5)
	request = callertest.Meters("m")
	request.Spans = []keys.Span{keys.Feeders("1", "1"), keys.Feeders("9", "9")}
	return w, set, request
}

// Feeder 3 answers only once it has paid its debt.
func TestAMetersQueryWaitsForTheDebtOfAFeederThatItDoesNotName(t *testing.T) {
	w, set, request := clashingWorld(t)
	w.Serve = func(call *route.Call) callertest.Reply {
		if call.Method == protocol.MethodScan && scanOf(call).Selection.Span.Overlaps(keys.Feeders("3", "3")) {
			set("9", 7)
		}
		return w.Honest(call)
	}
	k := w.StartQuery(request)
	if w.Run(); k.Op.Err() != nil || len(k.Rows) != 2 || k.Rows[1].Value != 7 {
		t.Errorf("got %v and %v", k.Rows, k.Op.Err())
	}
}

// Feeder 3 pays the debt, but always has another.
func TestAMetersQueryNeedsNoBreakInTheDebtsOfAFeederThatItDoesNotName(t *testing.T) {
	w, set, request := clashingWorld(t)
	w.Serve = func(call *route.Call) callertest.Reply {
		if call.Method != protocol.MethodScan || !scanOf(call).Selection.Span.Overlaps(keys.Feeders("3", "3")) {
			return w.Honest(call)
		}
		set("9", 7)
		return callertest.Reply{Frames: [][]byte{routetest.Encode(&protocol.ScanFrame{Last: true, Fault: protocol.Fault{Code: protocol.Unavailable}})}}
	}
	k := w.StartQuery(request)
	if w.Run(); k.Op.Err() != nil || len(k.Rows) != 2 {
		t.Errorf("got %v and %v", k.Rows, k.Op.Err())
	}
}

func TestAUniqueIDsTwoStoredValuesMakeNoWholeAnswer(t *testing.T) {
	for _, spec := range []*digest.Spec{nil, {Kind: digest.Latest}} {
		w, _, request := clashingWorld(t)
		request.Digest = spec
		k := w.StartQuery(request)
		if w.Run(); !errors.Is(k.Op.Err(), route.ErrInvalid) || !strings.Contains(k.Op.Err().Error(), `meter "m" has two values of "kw"`) {
			t.Errorf("got %v and %v", k.Rows, k.Op.Err())
		}
		request.Partial = true
		k = w.StartQuery(request)
		w.Run()
		if gaps, err := k.Query().Outcome(); err != nil || len(k.Rows) == 0 || len(gaps) != 1 {
			t.Errorf("a partial answer has %v, %v and %v", k.Rows, gaps, err)
		}
	}
}

func TestAQueryForBothValuesHasNoGap(t *testing.T) {
	w, _, request := clashingWorld(t)
	request.Partial, request.BothValues = true, true
	k := w.StartQuery(request)
	if w.Run(); k.Op.Err() != nil || len(k.Rows) != 3 || len(k.Op.(*read.Query).Gaps()) > 0 {
		t.Errorf("got %v and %v", k.Rows, k.Op.Err())
	}
}
