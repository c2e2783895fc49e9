package tree

import (
	"slices"
	"time"

	"meterline/internal/cluster"
)

const (
	// Past fanIn downlinks, a newcomer is sent on to one of them that outranks
	// it. If none does it is let in, and past maxFanIn the lowest makes way.
	fanIn    = 8
	maxFanIn = 2 * fanIn

	downlinkBeats = uplinkBeats + 1
)

// downlink is a machine that reports to this one.
type downlink struct {
	Peer
	summary *Summary
	light   []sighting
	expires time.Duration
}

func (t *Tree) expireDownlinks() {
	t.relay.down = slices.DeleteFunc(t.relay.down, func(d *downlink) bool { return d.expires <= t.now })
}

func (t *Tree) onReport(from cluster.Node, report *Report) {
	r := &t.relay
	before := len(r.down)
	r.down = slices.DeleteFunc(r.down, func(d *downlink) bool { return d.Node.Name == from.Name })
	if report.Goodbye {
		return
	}
	reply := &Reply{Rank: t.rank(), Path: slices.Clone(r.path)}
	// Downlinks are kept by rank, so those from place on outrank the sender.
	place, _ := slices.BinarySearchFunc(r.down, report.Rank, func(d *downlink, rank Rank) int { return d.Rank.compare(rank) })
	switch {
	case !reply.Rank.above(report.Rank):
		if r.seeking && report.Rank.above(reply.Rank) {
			r.knocked = slices.DeleteFunc(r.knocked, func(addr string) bool { return addr == from.Addr })
			t.knock(from)
		}
	case len(r.down) == before && before >= fanIn && place < before:
		// The nearest in rank, so that the overflow forms a search tree and stays shallow.
		reply.Instead = &r.down[place].Node
	default:
		reply.Welcome, reply.Overview = true, t.audit.overview
		if report.Summary != nil {
			t.admit(from, report, place, reply)
		}
	}
	t.send(from, &Message{Reply: reply})
}

func (t *Tree) admit(from cluster.Node, report *Report, place int, reply *Reply) {
	r := &t.relay
	reply.Light = t.lightFor()
	reply.TopDigest, reply.Top = t.top.digest, t.top.differences(report.TopHeld)
	r.down = slices.Insert(r.down, place, &downlink{
		Peer:    Peer{Node: from, Rank: report.Rank},
		summary: report.Summary,
		light:   t.sightings(report.Light),
		expires: t.now + downlinkBeats*min(max(report.Beat, t.beat()), maxBeat),
	})
	if len(r.down) > maxFanIn {
		t.send(r.down[0].Node, &Message{Reply: &Reply{Rank: reply.Rank, Instead: &r.down[1].Node}})
		r.down = slices.Delete(r.down, 0, 1)
	}
	if !r.attached() {
		reply.Instead = &r.down[len(r.down)-1].Node // the next summit
	}
}
