package treesim

import (
	"fmt"
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/node/tree"
	"meterline/internal/points/keys"
)

const (
	// A range's seats lie within this many places of each other on the ring.
	window = 16
	// moveStep is the time between the changes of descriptor that move a seat.
	moveStep = 100 * time.Millisecond
	// In key order there is one advancing front for each frontRanges ranges.
	frontRanges = 10_000
	// lateSplit is the chance that a follower sees a split only as a narrower span.
	lateSplit = 0.1
)

// span is the truth about one range.
type span struct {
	place int
	cluster.Descriptor
	// on[i] holds Seats[i].
	on     []*machine
	leader *machine
	// beforeCut is its version when the partition began. Seats on the far side see no later one.
	beforeCut cluster.Position
}

// startOf returns the start of the range at a place.
func startOf(place int) keys.Key {
	switch place {
	case 0:
		return keys.Everything.Start
	case 1:
		return keys.Space(keys.SpacePoints).Start
	default:
		return keys.Feeders(fmt.Sprint(place), "").Start
	}
}

func (w *world) found() {
	w.spans = make([]*span, w.Ranges)
	bounds := []keys.Key{startOf(0), startOf(1), keys.Everything.End}
	for place, level := range []uint8{cluster.RootLevel, tree.DrawLevel(w.rand)} {
		s := &span{place: place, Descriptor: cluster.Descriptor{
			ID: cluster.RootRange + cluster.RangeID(place), Level: level, Span: keys.Span{Start: bounds[place], End: bounds[place+1]},
		}}
		w.spans[place] = s
		w.reseat(s, slices.Clone(w.ring[:cluster.Voters]))
	}
	w.count = 2
	fronts := (w.Ranges + frontRanges - 1) / frontRanges
	stride := (w.Ranges + fronts - 1) / fronts
	for step := range stride {
		for place := step; place < w.Ranges; place += stride {
			if place >= 2 {
				w.unsplit = append(w.unsplit, place)
			}
		}
	}
	if !w.KeyOrder {
		w.rand.Shuffle(len(w.unsplit), func(i, j int) { w.unsplit[i], w.unsplit[j] = w.unsplit[j], w.unsplit[i] })
	}
}

// grow makes n splits over d. The root moves too, as it would off the founders.
func (w *world) grow(n int, d time.Duration) {
	for i, place := range w.unsplit[:n] {
		w.after(d*time.Duration(i)/time.Duration(n), func() { w.splitAndScatter(place) })
	}
	w.unsplit = w.unsplit[n:]
	w.after(w.within(d), func() { w.scatter(w.spans[0]) })
}

func (w *world) owner(place int) *span {
	for w.spans[place] == nil {
		place--
	}
	return w.spans[place]
}

// splitInPlace tries n splits over d, and moves nothing. Those that meet no leader are skipped.
func (w *world) splitInPlace(n int, d time.Duration) {
	for _, place := range w.unsplit[:n] {
		w.after(w.within(d), func() {
			if left := w.owner(place); w.led(left) {
				w.split(left, place)
			}
		})
	}
	w.unsplit = w.unsplit[n:]
}

func (w *world) splitAndScatter(place int) {
	left := w.owner(place)
	if !w.led(left) {
		w.after(time.Second, func() { w.splitAndScatter(place) })
		return
	}
	if right := w.split(left, place); w.KeyOrder {
		w.scatter(left) // the front stays where it is
	} else {
		w.scatter(right)
	}
}

func (w *world) split(left *span, place int) *span {
	right := &span{place: place, leader: left.leader, Descriptor: cluster.Descriptor{
		ID: cluster.RangeID(w.rand.Uint64()), Level: tree.DrawLevel(w.rand), Changed: left.Changed,
		Span: keys.Span{Start: startOf(place), End: left.Span.End},
	}}
	w.spans[place] = right
	w.count++
	left.Span.End = right.Span.Start
	left.Changed.Index++
	// A seat that is being added has no part in the new range.
	w.assign(right, slices.Clone(left.on[:cluster.Voters]))
	if !slices.Contains(right.on, right.leader) {
		w.chooseLeader(right)
	}
	for _, m := range right.on {
		if w.inStep(left, m) && (m == left.leader || w.rand.Float64() >= lateSplit) {
			l, r := w.view(left, m).Route, w.view(right, m).Route
			w.tell(m, func(t *tree.Tree) { t.Split(l, r) })
		}
	}
	w.publish(left)
	w.publish(right)
	return right
}

// scatter moves all five seats, one after another, to a new part of the ring.
func (w *world) scatter(s *span) {
	home := w.rand.IntN(len(w.ring))
	leaving := slices.Clone(s.on[:cluster.Voters])
	var next func()
	next = func() {
		if len(leaving) > 0 {
			from := leaving[0]
			leaving = leaving[1:]
			w.move(s, from, func() *machine { return w.near(s, home) }, next)
		}
	}
	w.after(moveStep, next)
}

// near picks a machine with no seat in s, from the window at home, or nil.
func (w *world) near(s *span, home int) *machine {
	for _, offset := range w.rand.Perm(window) {
		if m := w.ring[(home+offset)%len(w.ring)]; m.tree != nil && !m.leaving && !slices.Contains(s.on, m) {
			return m
		}
	}
	return nil
}

// move adds a seat and then removes one. It waits while the range has no leader or another move.
func (w *world) move(s *span, from *machine, choose func() *machine, then func()) {
	if !w.led(s) || s.Moving() {
		w.after(3*moveStep, func() { w.move(s, from, choose, then) })
		return
	}
	to := choose()
	if to == nil || !slices.Contains(s.on, from) || slices.Contains(s.on, to) {
		if then != nil {
			w.after(moveStep, then)
		}
		return
	}
	w.reseat(s, append(slices.Clone(s.on), to))
	var finish func()
	finish = func() {
		if !w.led(s) {
			w.after(3*moveStep, finish)
			return
		}
		w.reseat(s, slices.DeleteFunc(slices.Clone(s.on), func(m *machine) bool { return m == from }))
		successor := w.view(s, s.on[0]).Route
		w.tell(from, func(t *tree.Tree) { t.Release(successor.ID, successor) })
		if then != nil {
			w.after(moveStep, then)
		}
	}
	w.after(moveStep, finish)
}

func (w *world) reseat(s *span, on []*machine) {
	w.assign(s, on)
	if !slices.Contains(on, s.leader) {
		w.chooseLeader(s)
	}
	w.publish(s)
}

// assign makes a new descriptor with seats on the given machines.
func (w *world) assign(s *span, on []*machine) {
	share := func(group []*machine, delta int) {
		for _, m := range group {
			for _, other := range group {
				if other != m {
					if m.shared[other] += delta; m.shared[other] == 0 {
						delete(m.shared, other)
					}
				}
			}
			m.changed = true
		}
	}
	share(on, +1)
	share(s.on, -1)
	for _, m := range s.on {
		if !slices.Contains(on, m) {
			m.held = slices.DeleteFunc(m.held, func(other *span) bool { return other == s })
		}
	}
	seats := make([]cluster.Seat, len(on))
	for i, m := range on {
		var seated bool
		if seats[i], seated = s.SeatOn(m.node.Name); !seated {
			seats[i] = cluster.Seat{ID: cluster.SeatID(w.rand.Uint64() | 1), Node: m.node}
			m.held = append(m.held, s)
		}
		seats[i].Keeper, seats[i].Standing = i < cluster.Copies, cluster.Voter
		if i >= cluster.Voters {
			seats[i].Standing = cluster.Learner
		}
	}
	s.on, s.Seats = on, seats
	s.Changed.Index++
}

// quorate reports whether m can reach a majority of a range's voters.
func quorate(s *span, m *machine) bool {
	reached := 0
	for _, other := range s.on[:cluster.Voters] {
		if other.tree != nil && other.side == m.side {
			reached++
		}
	}
	return m.tree != nil && reached >= cluster.Quorum
}

func (w *world) led(s *span) bool { return s.leader != nil && quorate(s, s.leader) }

func (w *world) inStep(s *span, m *machine) bool {
	return m.tree != nil && w.led(s) && m.side == s.leader.side
}

func (w *world) chooseLeader(s *span) {
	s.leader = nil
	for _, i := range w.rand.Perm(cluster.Voters) {
		if quorate(s, s.on[i]) {
			s.leader = s.on[i]
		}
	}
}

func (w *world) elect(m *machine) {
	for _, s := range m.held {
		if !w.led(s) {
			w.chooseLeader(s)
			w.publish(s)
		}
	}
}

// view is what m's seat would tell its tree.
func (w *world) view(s *span, m *machine) tree.Local {
	l := tree.Local{Route: cluster.Route{Descriptor: s.Descriptor}}
	if s.leader != nil && w.seemsUp(m, s.leader) && (w.led(s) || s.leader.tree == nil) {
		l.Route.Leader, l.Leading = s.Seats[slices.Index(s.on, s.leader)].ID, s.leader == m
	}
	if l.Leading {
		l.Stats.Bytes = seatBytes
		for _, other := range s.on {
			if !w.seemsUp(m, other) {
				l.Stats.UnderReplicated, l.Stats.Silent = true, append(l.Stats.Silent, other.node.Name)
			}
		}
	}
	return l
}

func (w *world) publish(s *span) {
	for _, m := range s.on {
		if m.tree != nil && (!w.led(s) || w.inStep(s, m) || s.Changed == s.beforeCut) {
			local := w.view(s, m)
			w.tell(m, func(t *tree.Tree) { t.Hold(local) })
		}
	}
}
