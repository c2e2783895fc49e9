package replica

import (
	"slices"

	"meterline/internal/cluster/receipts"
	"meterline/internal/cluster/turns"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/node/replica/rangestate"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// This is the leader's side of package receipts.

// NoPoints stands in the log for the batch of a piece whose keys only lead it to the range.
var NoPoints = func() batch.Batch {
	var b batch.Builder
	b.Add(keys.AppendSeries(nil, "", "", ""), 0, 0)
	encoded, _ := b.Encode(nil, 0, 1, protocol.MaxPieceBytes)
	return encoded
}()

// forLog leaves out a recall's points. They may never be saved here, and no delete would then clear them from the log.
func (w *Write) forLog() rangestate.Write {
	if w.Kind == whereabouts.Recall {
		return rangestate.Write{Kind: w.Kind, Tickets: w.Tickets, Batch: NoPoints}
	}
	return w.Write
}

// receipt answers a recall of which no ticket is still open. A split may have come before its entry.
func (s *seat) receipt(w *Write) protocol.WriteResult {
	if !batch.Batch(w.Batch).Within(s.state.Descriptor.Span) {
		return s.result(w, rangestate.Outside)
	}
	result := protocol.WriteResult{Index: s.state.Stamp()}
	if result.Receipts, _ = s.state.Receipts.Sort(w.Tickets); len(result.Receipts) == 0 {
		result.Fault = s.fault(protocol.Undecided, "a gatherer that has not answered may have saved the points, and the range no longer knows")
	}
	return result
}

// debtsOfRecall returns all that the wave may have left for these points. A receipt does not name its entry.
func (s *seat) debtsOfRecall(w *Write) (debts []uint64) {
	if decided, _ := s.state.Receipts.Sort(w.Tickets); !slices.ContainsFunc(decided, func(p receipts.Page) bool { return p.Saved != 0 }) {
		return nil
	}
	for _, debt := range s.state.Turns.Debts {
		if !slices.Contains(debts, debt.Index) && meets(debt, w.Batch) {
			debts = append(debts, debt.Index)
		}
	}
	return debts
}

func meets(debt turns.Debt, points batch.Batch) bool {
	for reader := points.Reader(); reader.Next(); {
		if debt.Meets(keys.All(keys.Under(string(reader.Series())))) {
			return true
		}
	}
	return false
}
