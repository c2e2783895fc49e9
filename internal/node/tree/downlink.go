package tree

import (
	"slices"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
)

const (
	// Past fanIn downlinks, a newcomer is sent on to one of them that outranks
	// it. If none does it is let in, and past maxFanIn the lowest makes way.
	fanIn    = 12
	maxFanIn = 2 * fanIn

	downlinkBeats = uplinkBeats + 1
)

// downlink is a machine that reports to this one.
type downlink struct {
	Peer
	summary *Summary
	light   []sighting
	roll    format.Field[format.V6, Roll]
	// topHeld is its copy of the top, if all that was sent has arrived.
	topHeld []uint32
	expires time.Duration
}

func (t *Tree) expireDownlinks() {
	t.relay.down = slices.DeleteFunc(t.relay.down, func(d *downlink) bool { return d.expires <= t.now })
}

func (t *Tree) onReport(from cluster.Node, report *Report) {
	r := &t.relay
	topHeld := report.TopHeld
	was := slices.IndexFunc(r.down, func(d *downlink) bool { return d.Node.Name == from.Name })
	newcomer := was < 0
	if !newcomer {
		if topHeld == nil {
			topHeld = r.down[was].topHeld
		}
		r.down = slices.Delete(r.down, was, was+1)
	}
	// Those from place on outrank the sender.
	place, _ := slices.BinarySearchFunc(r.down, report.Rank, func(d *downlink, rank Rank) int { return d.Rank.compare(rank) })
	switch rank := t.rank(); {
	case report.Goodbye:
	case !rank.above(report.Rank):
		t.refuse(from, nil)
		if r.seeking && report.Rank.above(rank) {
			r.knocked = slices.DeleteFunc(r.knocked, func(addr string) bool { return addr == from.Addr })
			t.knock(from)
		}
	case newcomer && len(r.down) >= fanIn && place < len(r.down):
		// The nearest in rank, so that the overflow forms a search tree and stays shallow.
		t.refuse(from, &r.down[place].Node)
	case report.Summary == nil:
		t.send(from, &Message{Reply: &Reply{Rank: rank, Welcome: true, Path: r.path}})
	default:
		d := &downlink{
			Peer: Peer{Node: from, Rank: report.Rank}, summary: report.Summary,
			light: t.sightings(report.Light), topHeld: topHeld, roll: report.Roll,
			expires: t.now + downlinkBeats*min(max(report.Beat, t.beat()), maxBeat),
		}
		r.down = slices.Insert(r.down, place, d)
		if newcomer {
			t.reply(d, *t.welcome())
		}
		if len(r.down) > maxFanIn {
			t.refuse(r.down[0].Node, &r.down[1].Node)
			r.down = slices.Delete(r.down, 0, 1)
		}
	}
}

func (t *Tree) refuse(to cluster.Node, instead *cluster.Node) {
	t.send(to, &Message{Reply: &Reply{Rank: t.rank(), Path: t.relay.path, Instead: instead}})
}

func (t *Tree) welcome() *Reply {
	r := &t.relay
	reply := &Reply{Rank: t.rank(), Welcome: true, Path: r.path, Overview: t.audit.overview}
	if !r.attached() && len(r.down) > 0 {
		reply.Instead = &r.down[len(r.down)-1].Node // the next summit
	}
	return reply
}

// reply adds to a welcome the parts that differ from one downlink to the next.
func (t *Tree) reply(d *downlink, reply Reply) {
	if reply.Light = t.lightFor(); d.summary.Totals.presplitting().Callers > 0 {
		reply.Roll = t.youth.roll
	}
	reply.TopDigest, reply.Top = t.top.digest, t.top.differences(d.topHeld)
	if len(reply.Top) > 0 {
		d.topHeld = slices.Clone(t.top.buckets[:])
	}
	t.send(d.Node, &Message{Reply: &reply})
}

// passDown sends the wave on, unless one has only just gone.
func (t *Tree) passDown() {
	r := &t.relay
	if t.now-r.lastWave < t.beat()/4 {
		return
	}
	r.lastWave = t.now
	if len(r.down) == 0 {
		return
	}
	wave := t.welcome()
	wave.Wave = true
	for _, d := range r.down {
		t.reply(d, *wave)
	}
}
