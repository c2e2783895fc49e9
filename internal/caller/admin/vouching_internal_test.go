package admin

import (
	"fmt"
	"reflect"
	"testing"

	"meterline/internal/cluster"
	"meterline/internal/wire/protocol"
)

func TestADiskIsVouchedForByEightPartnersThatAreMostOfItsOwn(t *testing.T) {
	only := []string{"a"}
	for _, each := range []struct {
		answering, old, partners int
		isOld                    bool
		want                     Vouching
	}{
		{answering: 8, partners: 15, want: Vouching{Vouched: only}},
		{answering: 8, partners: 16, want: Vouching{Unvouched: only}},
		{answering: 7, partners: 7, want: Vouching{Unvouched: only}},
		{answering: 8, old: 1, partners: 8, want: Vouching{Unvouched: only, Old: []string{"p0"}}},
		{answering: 30, partners: 30, isOld: true, want: Vouching{Old: only}},
	} {
		nodes := roster{"a": {Node: cluster.Node{Name: "a"}, Disk: protocol.DiskState{Partners: each.partners, Old: each.isOld}}}
		for i := range each.answering {
			name := fmt.Sprint("p", i)
			nodes[name] = &protocol.RosterReply{Node: cluster.Node{Name: name}, Disk: protocol.DiskState{Old: i < each.old, Seen: []protocol.Sighting{{Name: "a", Odometer: 1}}}}
			nodes["another address of "+name] = nodes[name]
		}
		if got := nodes.vouching(); !reflect.DeepEqual(got, each.want) {
			t.Errorf("%+v gives %+v", each, got)
		}
	}
}
