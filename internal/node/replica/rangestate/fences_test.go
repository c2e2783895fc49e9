package rangestate

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"meterline/internal/base/format"
	"meterline/internal/cluster/restoring"
	"meterline/internal/cluster/turns"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

const firstEra = 100

func changeOf(c Change) Command { return Command{Change: &c} }

func openingOf(era whereabouts.Stamp, through uint64) Command {
	change := Change{Action: Open}
	_ = change.Opening.Set(format.V7{}, Opening{era, through})
	return changeOf(change)
}

// openState is at version 7, and open from firstEra.
func openState() *State {
	s := newState(10)
	s.next(changeOf(Change{Action: SetVersion, Number: 7}))
	s.next(openingOf(firstEra, s.Applied.Index))
	return s
}

// writeOf returns one that has seen all of s.
func writeOf(s *State, edit func(*Write)) Command {
	w := Write{Writer: s.Applied.Index, Sequence: 1, Since: s.Applied.Index, Batch: onFeeders("1")}
	edit(&w)
	return Command{Writes: []Write{w}}
}

func gathered(w *Write) { _ = w.Adder.Set(format.V7{}, Gatherer) }

func registered(s *State, fence whereabouts.Stamp) func(*Write) {
	return func(w *Write) {
		if w.Registered, w.Checked = true, s.Stamp(); fence != 0 {
			w.Carry(s, fence)
		}
	}
}

// closings are the entries that close a range. Each takes the state that it is to follow.
var closings = map[string]func(*State) Command{
	"a delete": func(s *State) Command { return deleteOf("2", s.Applied.Index) },
	"a longer retention": func(s *State) Command {
		s.next(retainOf(1, 60, 1000))
		return retainOf(2, 600, 500)
	},
	"a longer retention after a delete": func(s *State) Command {
		s.next(retainOf(1, 60, 1000))
		s.next(deleteOf("2", s.Applied.Index))
		s.next(openingOf(firstEra, s.Applied.Index))
		return retainOf(2, 600, 500)
	},
	"an accepted loss": func(*State) Command { return changeOf(Change{Action: Rewind, Span: keys.Everything}) },
	"a restore's step": func(s *State) Command {
		return changeOf(Change{Action: StepRestore, Number: s.Applied.Index, Order: &restoring.Order{Step: restoring.Claim, Run: 1}})
	},
	"a change of ids": func(*State) Command {
		return changeOf(Change{Action: Turn, Turns: &turns.Change{Rule: &turns.Rule{Version: 1, IDs: declared.IDsUnique}}})
	},
	"a shut-out": func(s *State) (c Command) {
		_ = c.ShutsOut.Set(s, true)
		return c
	},
	"a registration with no fence": func(s *State) Command { return writeOf(s, registered(s, 0)) },
	"a familiar meter":             func(s *State) Command { return writeOf(s, registered(s, Closing)) },
	"a turn that is taken back": func(s *State) Command {
		s.next(changeOf(Change{Action: Turn, Turns: &turns.Change{Yield: []keys.Span{keys.Meter("1", "1")}}}))
		return writeOf(s, registered(s, firstEra))
	},
}

func TestWhatOutdatesAnAddClosesItsRangeUntilALaterEra(t *testing.T) {
	for name, closing := range closings {
		s := openState()
		command := closing(s)
		add, before := writeOf(s, gathered).Writes[0], s.Applied.Index
		if !s.Fences().Adds.Passes(firstEra) || s.NeedsEra() {
			t.Fatalf("before %s, the fences are %+v", name, s.Fences())
		}
		stored, err := DecodeCommand(command.Encode())
		if s.next(stored); err != nil || s.Judge(&add) != Outdated || !s.NeedsEra() {
			t.Errorf("after %s, an add is %d and the fences are %+v: %v", name, s.Judge(&add), s.Fences(), err)
		}
		if s.next(openingOf(200, before)); s.Fences().Adds.Passes(200) {
			t.Errorf("an era from before %s opens the range", name)
		}
		s.next(openingOf(300, before+1))
		if s, err = Restore(s.Snapshot()); err != nil || s.Fences().Adds != (Fence{Era: 300}) || s.NeedsEra() {
			t.Errorf("after %s and an opening, the fences are %+v: %v", name, s.Fences(), err)
		}
	}
}

func TestOrdinaryEntriesLeaveTheFencesAlone(t *testing.T) {
	s := openState()
	before := s.Fences()
	s.next(writeOf(s, func(*Write) {}))
	s.next(writeOf(s, gathered))
	s.next(writeOf(s, registered(s, firstEra)))
	s.next(retainOf(1, 60, 1000))
	s.next(retainOf(1, 60, 2000))
	s.next(changeOf(Change{Action: RaiseEra}))
	s.next(openingOf(200, s.Applied.Index))
	if f := s.Fences(); f.Adds != before.Adds || f.Listing != before.Listing || f.Changed != before.Changed {
		t.Errorf("%+v has become %+v", before, f)
	}
}

func TestARegistrationBringsTheDirectorysFence(t *testing.T) {
	s := openState()
	if s.next(changeOf(Change{Action: CloseListing})); !s.NeedsEra() || !s.Fences().Adds.Passes(firstEra) {
		t.Fatalf("after a delete by meter, the fences are %+v", s.Fences())
	}
	s.next(openingOf(200, s.Applied.Index))
	add := writeOf(s, gathered).Writes[0]
	effect := s.next(writeOf(s, registered(s, s.Fences().Listing.Era)))
	if s.Fences().Adds != (Fence{Era: 200}) || s.Judge(&add) != Outdated || len(effect.Fencing) != 1 {
		t.Errorf("the fences are %+v, an add is %d, and the effect %+v", s.Fences(), s.Judge(&add), effect)
	}
}

func TestAGatherersAddsHaveNoRowAndAreSavedEachTime(t *testing.T) {
	s := openState()
	add := writeOf(s, gathered)
	for range 2 {
		if verdicts := s.next(add).Verdicts; verdicts[0] != Saved || len(s.Retries.Writers) != 0 {
			t.Errorf("the verdict is %d, and the writers %v", verdicts[0], s.Retries.Writers)
		}
	}
}

func TestBothHalvesOfASplitStayClosedAndOpenApart(t *testing.T) {
	left := openState()
	left.next(deleteOf("1", left.Applied.Index))
	right := left.next(changeOf(Change{Action: Split, At: keys.Feeders("5", "5").Start, Number: 3})).Right
	if left.next(openingOf(200, left.Applied.Index)); left.NeedsEra() || !right.NeedsEra() || len(right.Fences().Removals) != 1 {
		t.Errorf("the fences are %+v and %+v", left.Fences(), right.Fences())
	}
}

// Release 0.6.0 refuses a snapshot with a field of version 7.
func TestARangeAtVersion6KeepsNoFences(t *testing.T) {
	for name, closing := range closings {
		s := newState(10)
		s.next(changeOf(Change{Action: SetVersion, Number: 6}))
		command := closing(s)
		s.next(command)
		if add := writeOf(s, gathered).Writes[0]; format.IsExtended(s.Snapshot()[1:]) || s.NeedsEra() || s.Judge(&add) != Outdated {
			t.Errorf("after %s, it has fences or takes adds", name)
		}
		plain, _ := (*plainCommand)(&command).MarshalMsg([]byte{formatVersion})
		if !bytes.Equal(command.Encode(), plain) || len(command.Writes) > 0 && !command.Writes[0].Listed.IsZero() {
			t.Errorf("%s is logged with a field of version 7", name)
		}
		if s.next(changeOf(Change{Action: SetVersion, Number: 7})); s.Fences().Adds.Closed == 0 || s.Fences().Listing.Closed == 0 {
			t.Errorf("after %s, it comes to version 7 with %+v", name, s.Fences())
		}
	}
}

func TestRemovedSinceHasEveryDeleteAfterItsEraBegan(t *testing.T) {
	for seed := range uint64(10) {
		random, s := rand.New(rand.NewPCG(seed, 0)), openState()
		// Era i began once so many deletes had been applied. Each delete has a time of its own.
		began, deletes, exact := []int64{0}, int64(0), 0
		var raising []Command
		for range 3000 {
			switch random.IntN(3) {
			case 0:
				command := deleteOf("1", s.Applied.Index)
				command.Change.Selections[0].From, command.Change.Selections[0].To = deletes, deletes+1
				s.next(command)
				deletes++
			case 1:
				raising, began = append(raising, openingOf(whereabouts.Stamp(firstEra+len(began)), s.Applied.Index)), append(began, deletes)
			default:
				for _, command := range raising {
					s.next(command)
				}
				raising = nil
			}
		}
		for era, first := range began {
			removed, known := s.RemovedSince(whereabouts.Stamp(firstEra + era))
			slices.SortFunc(removed, func(a, b keys.Selection) int { return cmp.Compare(a.From, b.From) })
			covered := first
			for _, sel := range removed {
				if sel.From <= covered {
					covered = max(covered, sel.To)
				}
			}
			if known && covered < deletes {
				t.Fatalf("seed %d: era %d misses delete %d", seed, era, covered)
			}
			if known && len(removed) == int(deletes-first) {
				exact++
			}
		}
		if len(s.Fences().Removals) > maxRemovals || exact < 100 {
			t.Errorf("seed %d: it keeps %d openings, and is exact for %d eras", seed, len(s.Fences().Removals), exact)
		}
	}
}

func TestNoRemovalIsKnownAcrossAnAcceptedLoss(t *testing.T) {
	s := openState()
	early := s.Applied.Index
	s.next(closings["an accepted loss"](s))
	s.next(openingOf(200, early))
	s.next(openingOf(300, s.Applied.Index))
	for era, want := range map[whereabouts.Stamp]bool{firstEra: false, 200: false, 300: true} {
		if _, known := s.RemovedSince(era); known != want {
			t.Errorf("whether they are known since era %d: %v", era, known)
		}
	}
}
