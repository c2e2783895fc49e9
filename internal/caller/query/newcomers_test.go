package query

import (
	"context"
	"errors"
	"testing"

	"meterline/internal/caller/read"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// lender is a host that has only so many bytes.
type lender struct {
	Host
	left int
}

func (l *lender) Charge(_ context.Context, bytes int) error {
	if l.left -= bytes; l.left < 0 {
		return errors.New("no memory")
	}
	return nil
}

func TestAnIncreaseOfMillionsOfMetersLeavesOutNewcomersOrIsMarked(t *testing.T) {
	last, newcomer := keys.Series{Feeder: "7", Meter: "last"}, keys.Series{Feeder: "7", Meter: "new"}
	for _, memory := range []int{0, DefaultHeldBytes} {
		increase := &read.Request{Spans: []keys.Span{keys.Feeders("7", "9")}, Digest: &digest.Spec{Increase: true, Absences: true}}
		s := exchangeSearch{outageSearch: &outageSearch{lookUp: lookUp{run: &run{host: &lender{left: memory}}}, increase: increase}, newcomers: newcomers{make([]uint64, 1<<22, 1<<22+1)}}
		if err := s.meet(last); err != nil {
			t.Fatal(err)
		}
		s.shutOutNewcomers(nil)
		switch marked := increase.Digest.Unsure; {
		case marked != (memory == 0):
			t.Errorf("with %d bytes, marked is %v", memory, marked)
		case increase.Newcomer != nil && increase.Newcomer(last):
			t.Errorf("with %d bytes, a meter that was met is left out", memory)
		case !marked && (increase.Newcomer == nil || !increase.Newcomer(newcomer)):
			t.Errorf("with %d bytes, a newcomer is added up", memory)
		}
	}
}
