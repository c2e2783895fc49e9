package sim

import (
	"bytes"
	"slices"
	"testing"

	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// A query of the empty feeder trusts a listing that names no delete.
func TestEveryKeepersListingNamesADelete(t *testing.T) {
	script(t, func(w *world) {
		w.hireAdmin()
		w.deleteAll()
		r := w.settled(pointsRange)
		for _, m := range append(r.keepers, r.leader) {
			frames, _ := m.open(r, protocol.ScanRequest{Range: r.ID, Selection: keys.All(keys.EmptyFeeder), Digest: &digest.Spec{Kind: digest.Feeders}})
			parts, _ := frames.Next(true)
			var head protocol.ScanFrame
			_, err := head.UnmarshalMsg(bytes.Join(parts, nil))
			frames.Close()
			if last := head.At.Era.Deletion; err != nil || last == 0 || !slices.Contains(head.Erasures, protocol.Erasure{Index: last}) {
				w.failf("%s answers %+v: %v", m, head, err)
			}
		}
	})
}
