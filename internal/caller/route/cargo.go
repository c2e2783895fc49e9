package route

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"meterline/internal/cluster/receipts"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// These are the fates of points that have none yet. A barred one is not to be offered again.
const (
	pending protocol.Fate = math.MaxUint8 - iota
	barred
)

// cargo is the points of a wave's members in one order, and what has become of each.
type cargo struct {
	merged  *batch.Builder
	tickets receipts.Tickets
	// places has where each member's points are among the merged ones. Few waves need them.
	places []int32
	// clashes are the ascending places at which the value of a member with a spare ticket has given way.
	clashes []int32
	fates   []protocol.Fate
	saved   int
	horizon int64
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
	from  int
	reply protocol.GatherReply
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

func (c *cargo) hasClash(from, to int) bool {
	at, _ := slices.BinarySearch(c.clashes, int32(from))
	return at < len(c.clashes) && int(c.clashes[at]) < to
}

func (c *cargo) unload() {
	c.merged.Reset()
	cargoBuilders.Put(c.merged)
	*c = cargo{}
}

func (c *cargo) markSaved(from, to int, horizon *int64) {
	clear(c.fates[from:to])
	c.saved, c.news = c.saved+to-from, true
	for i := from; i < to && horizon != nil; i++ {
		if _, at, _ := c.merged.Point(i); at < *horizon {
			c.fates[i], c.horizon, c.saved = protocol.Expired, max(c.horizon, *horizon), c.saved-1
		}
	}
}

func (c *cargo) markUnsaved(from, to int, fate protocol.Fate) {
	for i := from; i < to; i++ {
		if (c.fates[i] == barred || c.fates[i] == protocol.Alone) && fate == protocol.Again {
			c.fates[i] = protocol.Alone
		} else {
			c.fates[i] = fate
		}
	}
	c.news = true
}

func (c *cargo) bar(from, to int) {
	for i := from; i < to; i++ {
		if c.fates[i] == pending || c.fates[i] == protocol.Again {
			c.fates[i] = barred
		}
	}
}

// returnAllBut has the points from one index up to another come again, but for those of the series at some positions.
func (c *cargo) returnAllBut(from, to int, positions []uint32) {
	slices.Sort(positions)
	var last []byte
	for i, position := from, -1; i < to; i++ {
		if series, _, _ := c.merged.Point(i); !bytes.Equal(series, last) {
			last, position = series, position+1
		}
		if _, named := slices.BinarySearch(positions, uint32(position)); !named && c.fates[i] == pending {
			c.fates[i], c.news = protocol.Again, true
		}
	}
}

// judge reports whether all of a member's points have their fates, and if so lists those that are not saved.
func (c *cargo) judge(m *member) bool {
	if c.saved == c.merged.Len() {
		return true
	}
	if c.places == nil {
		c.places = c.merged.Places()
	}
	for position, place := range c.places[m.from:][:m.points.Len()] {
		switch i, fate, last := uint32(position), c.fates[place], len(m.reply.Unsaved)-1; {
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
