package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	operating "meterline/internal/caller/admin"
	"meterline/internal/cluster"
	"meterline/internal/lab/knownbug"
	"meterline/internal/points/keys"
	"meterline/internal/storage/vfs"
)

// lateKeeper is the stage after a blackout that has destroyed all five machines of one range. Four of those also had seats in another,
// whose keeper is only late. It shares no range with a survivor, and no survivor has stored the route of its move.
type lateKeeper struct {
	*operator
	spared cluster.RangeID
	late   *machine
	lost   []string
}

// wordOfKeeper is what the survivors have all the same.
type wordOfKeeper struct {
	// inJoin says that it is one of their seeds, and successor that it took a survivor's seat.
	inJoin, successor bool
	// routes says that they have stored earlier ones.
	routes bool
}

func tellOfALateKeeper(t *testing.T, seed uint64, word wordOfKeeper, story func(*lateKeeper)) {
	o := &operator{reshape: func(w *world) { w.shape.machines, w.shape.clients = cluster.Voters, 1 }}
	o.run(t, seed, func() {
		o.holdDice(true)
		s, survivors := &lateKeeper{operator: o}, slices.Clone(o.machines)
		s.spared = o.splitAt(pointsRange, keys.Feeders("3", "3").Start)
		doomed := o.splitAt(s.spared, keys.Feeders("5", "5").Start)
		five := o.setApart(doomed)
		for i, m := range five {
			if s.lost = append(s.lost, m.self.Name); i > 0 || !word.successor {
				o.handSeatOver(s.spared, survivors[i], m)
			}
		}
		o.writeTimes(3)
		o.runFor(3 * time.Second)
		hints := map[*machine][]byte{}
		for _, m := range survivors {
			hints[m] = m.node.Hints()
		}
		s.late = o.spare()
		leaver := survivors[0]
		if !word.successor {
			leaver = o.settled(s.spared).keepers[0]
		}
		o.handSeatOver(s.spared, leaver, s.late)
		if !slices.Contains(o.settled(s.spared).keepers, s.late) {
			o.failf("the story is stuck before the late machine is a keeper")
		}
		o.runFor(3 * time.Second)
		o.remote.Close()
		o.blackout()
		o.lossAccepted, o.addrs = true, nil
		for _, m := range slices.Concat(survivors, five) {
			o.addrs = append(o.addrs, m.self.Addr)
		}
		for _, m := range o.machines {
			if m.seeds = slices.Clone(o.addrs); word.inJoin {
				m.seeds = append(m.seeds, s.late.self.Addr)
			}
		}
		for _, m := range survivors {
			if _ = m.disk.Remove("hints"); word.routes {
				o.complain(vfs.WriteAtomic(m.disk, "hints", hints[m]))
			}
			m.start()
		}
		o.startEmptied(five...)
		o.runFor(4 * time.Second)
		o.remote = o.newRemote()
		o.client = operating.New(o.remote)
		story(s)
	})
}

// handSeatOver keeps the seat's role.
func (w *world) handSeatOver(id cluster.RangeID, from, to *machine) {
	keeper := slices.Contains(w.settled(id).keepers, from)
	from.stop(true) // a leader does not replace itself
	w.replace(id, from, to, keeper)
	w.heal()
}

// requireSpared starts the late keeper, and accepts the loss.
func (s *lateKeeper) requireSpared() {
	s.late.start()
	s.runFor(4 * time.Second)
	s.complain(s.acceptLossByCommand(s.lost))
	s.requireHealth()
	if s.aimAt(s.spared) == nil {
		s.failf("the late keeper's range has been replaced")
	}
}

func TestNoRangeIsGivenUpWhileThereIsWordOfALateKeeper(t *testing.T) {
	t.Parallel()
	for _, word := range []wordOfKeeper{{inJoin: true}, {inJoin: true, routes: true}, {successor: true}, {successor: true, routes: true}} {
		t.Run(fmt.Sprintf("%+v", word), func(t *testing.T) {
			t.Parallel()
			tellOfALateKeeper(t, 1, word, func(s *lateKeeper) {
				cause := "was not named: " + s.late.self.Name + ";"
				if word.inJoin {
					cause = "was not named: " + s.late.self.Addr + " (in the --join of "
				}
				if err := s.acceptLossByCommand(s.lost); !says(err, cause) {
					s.failf("the command ended with %v", err)
				}
				s.requireSpared()
			})
		})
	}
}

func TestAnAddressThatIsGoneForGoodCanBeNamed(t *testing.T) {
	t.Parallel()
	for _, routes := range []bool{false, true} {
		tellOfALateKeeper(t, 1, wordOfKeeper{inJoin: true, routes: routes}, func(s *lateKeeper) {
			s.late.lost, s.late.gone = true, true
			s.complain(s.acceptLossByCommand(append(s.lost, s.late.self.Addr)))
		})
	}
}

// A record of a seat that was given up is kept for good, and so also leads to nodes that have since left the cluster.
func TestANodeThatIsGoneForGoodCanBeNamed(t *testing.T) {
	t.Parallel()
	for _, routes := range []bool{false, true} {
		tellOfALateKeeper(t, 1, wordOfKeeper{successor: true, routes: routes}, func(s *lateKeeper) {
			s.late.lost, s.late.gone = true, true
			if err := s.acceptLossByCommand(s.lost); !says(err, "was not named: "+s.late.self.Name+";") {
				s.failf("the command ended with %v", err)
			}
			s.complain(s.acceptLossByCommand(append(s.lost, s.late.self.Name)))
		})
	}
}

func TestNamingASixthNodeDoesNotExcuseOneOfTheFive(t *testing.T) {
	t.Parallel()
	for _, routes := range []bool{false, true} {
		tellOfALateKeeper(t, 1, wordOfKeeper{successor: true, routes: routes}, func(s *lateKeeper) {
			s.late.lost, s.late.gone = true, true
			names := append(s.lost, s.late.self.Name)
			silent := s.machines[slices.IndexFunc(s.machines, func(m *machine) bool { return m.self.Name == s.lost[1] })]
			silent.stop(true)
			if err := s.acceptLossByCommand(names); !says(err, "may still hold it") || !says(err, silent.self.Name) {
				s.failf("the command ended with %v", err)
			}
			s.startEmptied(silent)
			s.runFor(4 * time.Second)
			s.complain(s.acceptLossByCommand(names))
		})
	}
}

// The running nodes have the same bytes as if the range had never moved.
func TestKnownBugAnAcceptedLossReplacesTheRangeOfALateKeeperThatNobodyKnows(t *testing.T) {
	t.Parallel()
	var symptom error
	tellOfALateKeeper(t, 1, wordOfKeeper{routes: true}, func(s *lateKeeper) {
		if s.acceptLossByCommand(s.lost) == nil {
			symptom = fmt.Errorf("range %s was given up while its keeper %s was only late", s.spared, s.late)
		}
	})
	knownbug.Shows(t, symptom)
}
