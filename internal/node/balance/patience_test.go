package balance

import (
	"slices"
	"testing"
	"time"
)

// seated counts the keepers and the witnesses that some machines have.
func (w *model) seated(machines ...*machine) (keepers, witnesses int) {
	for _, r := range w.ranges {
		keepers += r.count(func(s *seat) bool { return s.keeper && slices.Contains(machines, s.on) })
		witnesses += r.count(func(s *seat) bool { return !s.keeper && slices.Contains(machines, s.on) })
	}
	return keepers, witnesses
}

func TestASilentWitnessIsReplacedLongBeforeAKeeper(t *testing.T) {
	for _, zones := range []int{0, 3, 5} {
		w := settled(1, 20, zones)
		dead := w.machines[0]
		keepers, witnesses := w.seated(dead)
		dead.downAt = w.now - w.policy.WitnessAfter + 20*time.Second
		w.run(15 * time.Second)
		w.require(t, witnesses > 0 && w.moves() == 0, "a reboot moves nothing")
		w.run(20 * time.Second)
		keepersLeft, witnessesLeft := w.seated(dead)
		w.require(t, witnessesLeft == 0, "its witnesses are replaced")
		w.require(t, keepersLeft == keepers, "its keepers are still waited for")
	}
}

func TestAWitnessInASilentZoneIsWaitedFor(t *testing.T) {
	w := settled(1, 12, 6)
	silent := w.zone("z0")
	_, witnesses := w.seated(silent...)
	silent[0].downAt, silent[1].downAt = w.now-2*w.policy.WitnessAfter, w.now
	w.run(2 * w.policy.WitnessAfter)
	_, left := w.seated(silent...)
	w.require(t, witnesses > 0 && left == witnesses, "no witness moves")
}

func TestTwoSeparateDeathsAreNoOutageOfTheirZone(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := settled(seed, 10, 5)
		dead := w.zone("z0")
		dead[0].downAt, dead[1].downAt = w.now-w.policy.RepairAfter, w.now-w.policy.RepairAfter+70*time.Second
		w.run(100 * time.Second)
		w.require(t, w.allRanges((*modelRange).sound), "both are replaced")
	})
}
