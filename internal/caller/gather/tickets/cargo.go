package tickets

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"meterline/internal/caller/write"
	"meterline/internal/cluster/receipts"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// These are the fates of points that have none yet. A barred one is not to be offered again.
const (
	pending protocol.Fate = math.MaxUint8 - iota
	barred
	// byReceipt is that of a recalled point, which each member reads for itself.
	byReceipt
)

// cargo is the points of a wave's members in one order, and what has become of each.
type cargo struct {
	merged  *batch.Builder
	tickets receipts.Tickets
	// places has where each member's points are among the merged ones. Few waves need them.
	places []int32
	// clashes are the ascending places at which the value of a member with a spare ticket has given way.
	clashes []int32
	// aside, unless nil, marks the points that are to come again while the rest of their range's go on. They are of so many delayed members.
	aside   []bool
	delayed int
	fates   []protocol.Fate
	// receipts has those of each recalled point's range.
	receipts [][]receipts.Page
	saved    int
	horizon  int64
	// news means that some points have had their fates since members were last answered. The next are at answerAt.
	news     bool
	answerAt time.Duration
}

// member is one offer.
type member struct {
	ticket receipts.Ticket
	early  bool
	points batch.Batch
	answer func(*protocol.GatherReply)
	// Its points were added to the merged ones from this position on.
	from    int
	delayed bool
	reply   protocol.GatherReply
}

var cargoBuilders = sync.Pool{New: func() any { return new(batch.Builder) }}

func (m *member) returns() bool {
	return slices.ContainsFunc(m.reply.Unsaved, func(s protocol.Stretch) bool { return s.Fate == protocol.Again })
}

func (c *cargo) load(members []*member) {
	slices.SortFunc(members, func(a, b *member) int { return cmp.Compare(a.ticket.Number, b.ticket.Number) })
	c.merged = cargoBuilders.Get().(*batch.Builder)
	for _, m := range members {
		c.tickets.Add(m.ticket)
		m.from = c.merged.Len()
		c.merged.AddBatch(m.points)
	}
	added := c.merged.Len()
	if c.merged.Sort(); c.merged.Len() < added {
		c.findClashes(members)
	}
	c.fates, c.horizon = slices.Repeat([]protocol.Fate{pending}, c.merged.Len()), keys.MinTime
}

func (c *cargo) findClashes(members []*member) {
	c.places = c.merged.Places()
	var own batch.Builder
	for _, m := range members {
		if own.Reset(); m.early {
			own.AddBatch(m.points)
		}
		for i := range own.Len() {
			_, _, value := own.Point(i)
			if _, _, kept := c.merged.Point(int(c.places[m.from+i])); math.Float64bits(kept) != math.Float64bits(value) {
				c.clashes = append(c.clashes, c.places[m.from+i])
			}
		}
	}
	slices.Sort(c.clashes)
}

func (c *cargo) hasClash(p *write.Piece) bool {
	from, _ := slices.BinarySearch(c.clashes, int32(p.From))
	to, _ := slices.BinarySearch(c.clashes, int32(p.To))
	return slices.ContainsFunc(c.clashes[from:to], func(i int32) bool { return c.owns(p, int(i)) })
}

func (c *cargo) unload() {
	c.merged.Reset()
	cargoBuilders.Put(c.merged)
	*c = cargo{}
}

// owns reports whether a point within a piece's bounds is one that it stands for.
func (c *cargo) owns(p *write.Piece, i int) bool { return c.aside == nil || c.aside[i] == p.SetAside }

func (c *cargo) markSaved(p *write.Piece, horizon *int64) {
	if c.news = true; horizon == nil && p.Offers == nil {
		clear(c.fates[p.From:p.To])
		c.saved += p.To - p.From
		return
	}
	for i := p.From; i < p.To; i++ {
		switch _, at, _ := c.merged.Point(i); {
		case !c.owns(p, i):
		case horizon != nil && at < *horizon:
			c.fates[i], c.horizon = protocol.Expired, max(c.horizon, *horizon)
		default:
			c.fates[i], c.saved = protocol.Saved, c.saved+1
		}
	}
}

func (c *cargo) markUnsaved(p *write.Piece, fate protocol.Fate) {
	for i := p.From; i < p.To; i++ {
		switch {
		case !c.owns(p, i):
		case fate == protocol.Again:
			c.markAgain(i)
		default:
			c.fates[i] = fate
		}
	}
	c.news = true
}

func (c *cargo) markAgain(i int) {
	if c.news = true; c.fates[i] == barred || c.fates[i] == protocol.Alone {
		c.fates[i] = protocol.Alone
	} else {
		c.fates[i] = protocol.Again
	}
}

// Bar keeps points from being offered again.
func (c *cargo) Bar(from, to int) {
	for i := from; i < to; i++ {
		switch c.fates[i] {
		case pending:
			c.fates[i] = barred
		case protocol.Again:
			c.fates[i] = protocol.Alone
		default:
		}
	}
}

// returnAllBut has a piece's points come again, but for those of the series that are being registered.
func (c *cargo) returnAllBut(p *write.Piece) {
	for i, named := range c.ofSeries(p, p.Unregistered) {
		if i += p.From; !named && c.owns(p, i) && c.fates[i] == pending {
			c.fates[i], c.news = protocol.Again, true
		}
	}
}

// placesOf returns the ascending indexes of a member's points.
func (c *cargo) placesOf(m *member) []int32 {
	if c.places == nil {
		c.places = c.merged.Places()
	}
	return c.places[m.from:][:m.points.Len()]
}

// judge reports whether all of a member's points have their fates, and if so lists those that are not saved.
func (c *cargo) judge(m *member) bool {
	if c.saved == c.merged.Len() {
		return true
	}
	for position, place := range c.placesOf(m) {
		fate := c.fates[place]
		if fate == byReceipt {
			fate = c.fateByReceipt(m, int(place))
		}
		switch i, last := uint32(position), len(m.reply.Unsaved)-1; {
		case fate == protocol.Saved:
		case fate >= barred:
			m.reply.Unsaved = nil
			return false
		case last >= 0 && m.reply.Unsaved[last].To == i && m.reply.Unsaved[last].Fate == fate:
			m.reply.Unsaved[last].To++
		default:
			m.reply.Unsaved = append(m.reply.Unsaved, protocol.Stretch{From: i, To: i + 1, Fate: fate})
		}
	}
	return true
}
