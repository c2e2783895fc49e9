package replica

import (
	"testing"

	"meterline/internal/cluster"
	"meterline/internal/cluster/turns"
	"meterline/internal/node/replica/rangestate"
	"meterline/internal/points/keys"
)

func TestAFrameWaitsOnlyForDebtsThatMayYetBePaidWithinIt(t *testing.T) {
	frame, awaited := keys.Meter("20", "1"), []uint64{7}
	owing := func(indexes ...uint64) (record *turns.Record) {
		record = new(turns.Record)
		for _, index := range indexes {
			record.Debts = append(record.Debts, turns.Debt{Index: index})
		}
		return record
	}
	s := &seat{host: new(Host), state: &rangestate.State{Descriptor: cluster.Descriptor{Span: keys.Everything}, Turns: owing(7)}}
	s.showToScans()
	grant := ReadGrant{shown: &s.shown}
	paid, news := grant.Paid(awaited, frame)
	if paid || news == nil {
		t.Fatal("it does not wait")
	}

	s.host.now, s.state.Turns = DebtPatience, owing(7, 8)
	s.showToScans()
	<-news
	late, pinned := ReadGrant{shown: &s.shown, Overdue: s.overdue()}, grant.frozen()
	for _, g := range []*ReadGrant{&late, pinned} {
		if paid, news := g.Paid(awaited, frame); paid || news != nil {
			t.Error("it waits in vain")
		}
	}
	if _, news := late.Paid([]uint64{8}, frame); news == nil {
		t.Error("a new debt counts as overdue")
	}

	s.state.Turns = owing(8)
	s.showToScans()
	if paid, _ := grant.Paid(awaited, frame); !paid {
		t.Error("a later debt holds it up")
	}
	s.state.Descriptor.Span.End = frame.Start
	s.showToScans()
	if paid, _ := grant.Paid(awaited, frame); paid {
		t.Error("one half of a split has paid for the other")
	}
}
