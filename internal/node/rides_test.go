package node

import (
	"testing"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/cluster/lineage"
	"meterline/internal/node/peers"
	"meterline/internal/node/replica"
)

func TestRidersLeaveWithTheNextEnvelopeForTheirStart(t *testing.T) {
	other := cluster.Node{Name: "b", Addr: "b:1"}
	outgoing := func(pace replica.Pace, kind replica.Kind, data string) *replica.Outgoing {
		return &replica.Outgoing{To: other, Pace: pace, Message: replica.Message{Kind: kind, Data: []byte(data)}}
	}
	for name, c := range map[string]struct {
		then func(*post, *peers.Table)
		want string
	}{
		"nothing":     {func(p *post, _ *peers.Table) { p.sendLateRiders(replica.RideWait - 1) }, ""},
		"a heartbeat": {func(p *post, _ *peers.Table) { p.parcelFor(other, false) }, "rider"},
		"time":        {func(p *post, _ *peers.Table) { p.sendLateRiders(replica.RideWait) }, "rider"},
		"haste":       {func(p *post, table *peers.Table) { p.take(0, table, outgoing(replica.Hasten, 0, "")) }, "rider"},
		"a message": {func(p *post, table *peers.Table) {
			p.take(0, table, outgoing(replica.AtOnce, replica.KindRaft, ", vote"))
		}, "rider, vote"},
		"entries": {func(p *post, table *peers.Table) {
			p.take(0, table, outgoing(replica.AtOnce, replica.KindAppend, "entry"))
		}, "entry"},
		"a new start": {func(p *post, table *peers.Table) {
			table.Receive(time.Second, &peers.Header{From: other, Incarnation: 3, To: 1, EchoOf: 1, Echo: time.Second})
			p.parcelFor(other, false)
		}, ""},
	} {
		table, p := peers.New(cluster.Node{Name: "a"}, 1, DefaultHeartbeat, 0), post{open: map[address]int{}, version: format.Spoken().Latest}
		table.Receive(0, &peers.Header{From: other, Incarnation: 2})
		rider := outgoing(replica.Riding, replica.KindRaft, "rider")
		data := rider.Message.Data
		p.take(0, table, rider)
		clear(data) // the seats use it again
		c.then(&p, table)
		got := ""
		for _, packet := range p.seal(time.Second, table, "c", lineage.Mark{}, false, false) {
			e, err := DecodeEnvelope(packet.Data, format.Spoken())
			if err != nil {
				t.Fatal(err)
			}
			for _, m := range e.Seats {
				got += string(m.Data)
			}
		}
		if got != c.want {
			t.Errorf("after %s, %q went, not %q", name, got, c.want)
		}
	}
}
