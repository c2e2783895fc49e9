package tickets

import (
	"meterline/internal/caller/gather"
	"meterline/internal/wire/protocol"
)

// A courier that fails leaves all of a write's offers in doubt, and to recall them would take a call to nearly every node.
// But their gatherers still know. So the sender repeats each offer, ticket and all, by another courier, and the gatherer takes whichever comes first.

// maxRepeats bounds the calls that wait for one offer.
const maxRepeats = 4

// offer is what a gatherer remembers of a carried one, for as long as its ticket is good. Gatherer.mu guards it.
type offer struct {
	// reply is nil until the wave has answered.
	reply   *protocol.GatherReply
	waiting []func(*protocol.GatherReply)
}

// repeat returns the answer to a second copy, or keeps it waiting.
func (o *offer) repeat(answer func(*protocol.GatherReply)) *protocol.GatherReply {
	switch {
	case o.reply != nil:
		return new(*o.reply)
	case len(o.waiting) > maxRepeats:
		return gather.DoubtAll()
	}
	o.waiting = append(o.waiting, answer)
	return nil
}

// remember returns what answers an offer and its copies. It needs mu.
func (g *Gatherer) remember(of *issue, number uint64, answer func(*protocol.GatherReply)) func(*protocol.GatherReply) {
	o := &offer{waiting: []func(*protocol.GatherReply){answer}}
	of.offers[number] = o
	return func(reply *protocol.GatherReply) {
		g.mu.Lock()
		waiting := o.waiting
		o.reply, o.waiting = new(*reply), nil
		o.reply.Spare = noTicket // two couriers would hand it to two writes, and the second would pass for a copy of the first
		g.mu.Unlock()
		waiting[0](reply)
		for _, answer := range waiting[1:] {
			answer(new(*o.reply))
		}
	}
}
