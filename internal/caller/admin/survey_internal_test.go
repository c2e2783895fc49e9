package admin

import (
	"slices"
	"testing"

	"meterline/internal/cluster"
	"meterline/internal/wire/protocol"
)

// A node with no seat in a range keeps the files that it has set aside only while the range's report names it.
func TestARangesReportNamesItsFormerKeepers(t *testing.T) {
	var reply protocol.InspectReply
	reply.Route.Former = []cluster.Node{{Name: "a"}, {Name: "b"}}
	if got := newRangeReport(&reply.Route, &reply).FormerKeepers; !slices.Equal(got, []string{"a", "b"}) {
		t.Errorf("it names %q", got)
	}
}
