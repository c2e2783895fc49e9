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
	points batch.Batch
	answer func(*protocol.GatherReply)
	// places has where each point is in the merged ones. Few waves need them.
	places  []int32
	unsaved []protocol.Stretch
}

// amongSaved stands for a point's place.
const amongSaved = -1

var cargoBuilders = sync.Pool{New: func() any { return new(batch.Builder) }}

func (m *member) each(visit func(series []byte, time int64, value float64)) {
	for reader := m.points.Reader(); reader.Next(); {
		series := reader.Series()
		times, values := reader.Points()
		for i, time := range times {
			visit(series, time, values[i])
		}
	}
}

func (m *member) returns() bool {
	return slices.ContainsFunc(m.unsaved, func(s protocol.Stretch) bool { return s.Fate == protocol.Again })
}

func (c *cargo) load(members []*member) {
	slices.SortFunc(members, func(a, b *member) int { return cmp.Compare(a.ticket.Number, b.ticket.Number) })
	c.merged = cargoBuilders.Get().(*batch.Builder)
	for _, m := range members {
		c.tickets.Add(m.ticket)
		m.each(c.merged.Add)
	}
	c.merged.Sort()
	c.fates, c.horizon = slices.Repeat([]protocol.Fate{pending}, c.merged.Len()), keys.MinTime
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
	if m.places == nil {
		c.place(m)
	}
	var unsaved []protocol.Stretch
	for i, at := range m.places {
		fate := protocol.Saved
		if at != amongSaved {
			fate = c.fates[at]
		}
		switch last := len(unsaved) - 1; {
		case fate >= barred:
			return false
		case fate == protocol.Saved:
		case last >= 0 && unsaved[last].To == uint32(i) && unsaved[last].Fate == fate:
			unsaved[last].To++
		default:
			unsaved = append(unsaved, protocol.Stretch{From: uint32(i), To: uint32(i + 1), Fate: fate})
		}
	}
	m.unsaved = unsaved
	return true
}

// place finds a member's points. Usually all but a few are saved, and those need no search.
func (c *cargo) place(m *member) {
	// The points from at up to unsaved are saved.
	at, unsaved := 0, 0
	m.places = make([]int32, 0, m.points.Len())
	m.each(func(series []byte, time int64, _ float64) {
		for unsaved = max(unsaved, at); unsaved < len(c.fates) && c.fates[unsaved] == protocol.Saved; {
			unsaved++
		}
		if c.precedes(series, unsaved) {
			m.places = append(m.places, amongSaved)
		} else {
			at, _ = c.merged.Find(at, series, time)
			m.places = append(m.places, int32(at))
		}
	})
}

// precedes reports whether a series comes before that of merged point i, if there is one.
func (c *cargo) precedes(series []byte, i int) bool {
	if i == c.merged.Len() {
		return true
	}
	next, _, _ := c.merged.Point(i)
	return bytes.Compare(series, next) < 0
}
