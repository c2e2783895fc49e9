package node

import (
	"bytes"
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/node/peers"
	"meterline/internal/node/replica"
)

// maxRiders keeps an envelope within a datagram. So many are worth one of their own.
const maxRiders = 6

// ride is the messages that wait for the next envelope to a node. To the seats, that is the network's delay.
type ride struct {
	to cluster.Node
	// start is the one that they are meant for. No later one may get them.
	start    peers.Incarnation
	leaveBy  time.Duration
	messages []replica.Message
}

func (p *post) rideTo(name string) int {
	return slices.IndexFunc(p.rides, func(r ride) bool { return r.to.Name == name })
}

// take puts a seat's message in an envelope, or keeps it for the next.
func (p *post) take(now time.Duration, table *peers.Table, out *replica.Outgoing) {
	if out.Pace == replica.AtOnce {
		p.addSeatMessage(out)
		return
	}
	at, start := p.rideTo(out.To.Name), table.Incarnation(out.To.Name)
	if out.Pace == replica.Hasten {
		if at >= 0 {
			p.parcelFor(out.To, false)
		}
		return
	}
	if at < 0 {
		at, p.rides = len(p.rides), append(p.rides, ride{to: out.To, start: start, leaveBy: now + replica.RideWait})
	}
	r := &p.rides[at]
	if r.start != start {
		r.start, r.messages = start, nil
	}
	out.Message.Data = bytes.Clone(out.Message.Data)
	if r.messages = append(r.messages, out.Message); len(r.messages) >= maxRiders {
		p.parcelFor(out.To, false)
	}
}

// sendLateRiders is for nodes to which heartbeats are further apart than usual.
func (p *post) sendLateRiders(now time.Duration) {
	for i := range p.rides {
		if now >= p.rides[i].leaveBy {
			p.parcelFor(p.rides[i].to, false)
		}
	}
}

// board puts riders ahead of a parcel's other messages, which are later.
func (p *post) board(next *parcel, table *peers.Table) {
	if at := p.rideTo(next.to.Name); at >= 0 && !next.bulk {
		if r := &p.rides[at]; r.start == table.Incarnation(r.to.Name) {
			next.envelope.Seats = slices.Insert(next.envelope.Seats, 0, r.messages...)
		}
		p.rides = slices.Delete(p.rides, at, at+1)
	}
}
