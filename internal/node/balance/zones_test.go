package balance

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meterline/internal/cluster"
)

// shareUsing returns the share of the ranges whose seats are in so many zones.
func (w *model) shareUsing(zones int) float64 {
	n := 0
	for _, r := range w.ranges {
		used := map[string]bool{}
		for _, s := range r.seats {
			used[s.on.node.Zone] = true
		}
		if len(used) == zones {
			n++
		}
	}
	return float64(n) / float64(len(w.ranges))
}

func (w *model) zone(name string) []*machine {
	return slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.node.Zone != name })
}

func setDown(machines []*machine, at time.Duration) {
	for _, m := range machines {
		m.downAt = at
	}
}

func (w *model) moves() int { return w.changes["copy"] + w.changes["witness"] }

func TestRangesUseAsManyZonesAsThereAre(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		for _, zones := range []int{4, 5, 10} {
			w := settled(seed, 20, zones)
			share := w.shareUsing(min(zones, cluster.Voters))
			t.Logf("with %d zones, %.2f of the ranges use all that they can", zones, share)
			w.require(t, share == 1, "every range uses them")
			w.require(t, w.byteSkew() < 1.3, "bytes are even")
			w.requireRest(t)
		}
	})
}

func TestZonesThatAreAddedLaterAreUsed(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := settled(seed, 18, 3)
		for range 6 {
			w.add("z3")
			w.add("z4")
		}
		w.run(3 * time.Minute)
		w.require(t, w.shareUsing(5) == 1, "every range uses five")
	})
}

func TestASmallZoneIsNotGivenASeatOfEveryRange(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := settled(seed, 21, 3)
		lone := w.add("z3")
		w.run(3 * time.Minute)
		share := float64(len(lone.ranges)) / w.summary.MeanSeats
		t.Logf("the lone machine has %.2f times its share of the seats", share)
		w.require(t, share > 0.5 && share <= zoneKeeps, "it is used, but not swamped")
		w.requireRest(t)
	})
}

func TestASilentZoneIsWaitedFor(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := settled(seed, 20, 5)
		dark := w.zone("z0")
		setDown(dark, w.now-time.Hour)
		w.run(30 * time.Second)
		w.require(t, w.moves() == 0, "nothing moves after an hour")

		dark[0].downAt = 0
		w.run(time.Minute)
		w.require(t, len(dark[1].ranges) > 0 && len(dark[3].ranges) > 0, "the others may follow the first")

		setDown(dark[:3], 0)
		w.run(w.policy.RepairAfter)
		w.require(t, len(dark[3].ranges) == 0 && w.allRanges((*modelRange).sound), "the one that stays away is replaced")
	})
}

func TestALastCopyDoesNotWaitForAZone(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := settled(seed, 20, 5)
		setDown(w.zone("z0"), w.now-time.Hour)
		w.zone("z1")[0].downAt = w.now
		single := func(r *modelRange) bool { return r.count((*seat).whole) == 1 }
		w.require(t, w.allRanges((*modelRange).hasMajority), "a zone and a crash stop nothing")
		w.require(t, slices.ContainsFunc(w.ranges, single), "some range has one copy left")
		w.run(20 * time.Second)
		w.require(t, !slices.ContainsFunc(w.ranges, single), "it is copied at once")
	})
}

// The tree goes on offering a silent zone's machines for some seconds, and a move to one holds up all else.
func TestALastCopyIsNotStakedOnAStrangerInASilentZone(t *testing.T) {
	w := settled(1, 10, 5)
	r := w.ranges[0]
	for _, s := range r.seats {
		if s.keeper && s != r.leader {
			setDown(w.zone(s.on.node.Zone), w.now-urgentAfter)
		}
	}
	around := w.summary
	for _, m := range w.machines {
		if m.downAt != 0 && !slices.Contains(m.ranges, r) {
			around.Strangers = append(around.Strangers, m.report(0))
		}
	}
	w.now += PlanEvery
	r.leader.on.balancer.Plan(w.now, []Range{{LedRange: r.view(), Do: r}}, &around)
	w.require(t, r.count(func(s *seat) bool { return s.keeper && s.on.downAt == 0 }) == 2, "a live machine is copying")
}

func TestDisksThatAreNearlyFullDoNotWaitForAZone(t *testing.T) {
	w := settled(1, 20, 5)
	setDown(w.zone("z0"), w.now-time.Hour)
	cramped := w.zone("z1")[0]
	cramped.disk = cramped.report(0).Bytes * 21 / 20
	ranges, kept := slices.Clone(cramped.ranges), cramped.report(0).Keeps
	w.run(30 * time.Second)
	w.require(t, !slices.ContainsFunc(ranges, func(r *modelRange) bool { return r.count((*seat).whole) < cluster.Copies }), "its ranges have three keepers to shorten their logs")
	w.require(t, cramped.report(0).Keeps <= kept && w.shareUsing(5) == 1, "it is given no copy, and the zone keeps its seats")
}

func TestRepairsCostNoRangeAZone(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		for _, machines := range []int{10, 30} {
			w := settled(seed, machines, 5)
			for round := range 5 {
				away := append(w.zone(fmt.Sprint("z", round)), w.machines[(round+1)%5])
				setDown(away, w.now-w.policy.RepairAfter)
				w.run(15 * time.Second)
				setDown(away, 0)
				w.require(t, w.shareUsing(5) == 1, "every range has five zones as the outage ends")
				w.run(10 * time.Second)
			}
		}
	})
}

func TestAZoneThatWasGivenUpIsUsedAgain(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		for _, machines := range []int{10, 30} {
			w := settled(seed, machines, 5)
			setDown(w.zone("z0"), w.now-w.policy.RepairZoneAfter)
			w.run(30 * time.Second)
			w.require(t, w.allRanges((*modelRange).sound), "the zone is given up")
			setDown(w.zone("z0"), 0)
			w.run(25 * time.Second)
			w.require(t, w.shareUsing(5) == 1, "every range uses it again")
		}
	})
}
