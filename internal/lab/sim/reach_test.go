package sim

import "testing"

// addFates are what the seeds of a cluster at version 7 must each bring about, or they would say nothing of the relay.
var addFates = []string{"adds saved", "adds unlisted", "adds stale", "adds sent back", "adds in doubt saved"}

func (c Counts) add(more Counts) {
	for what, n := range more {
		c[what] += n
	}
}

// requireAdds takes the counts of some gathering seeds, and their bits. Those that stay with tickets may have no add.
func requireAdds(t *testing.T, total Counts, bits uint64) {
	t.Helper()
	for _, fate := range addFates {
		if byTickets := bits&TicketSeeds != 0; byTickets != (total[fate] == 0) {
			t.Errorf("the seeds had %d %s", total[fate], fate)
		}
	}
}

func TestGatheredWritesCrossAnUpgrade(t *testing.T) {
	for flag, bits := range map[string]uint64{"--gather": GatheringSeeds, "--carry": CourierSeeds} {
		t.Run(flag, func(t *testing.T) {
			t.Parallel()
			total := Counts{}
			for seed := bits + 1; seed <= bits+12; seed++ {
				counts, err := RunUpgrading(seed, nil)
				if total.add(counts); err != nil {
					t.Errorf("%v\nreplay: %s --upgrade", err, ReplayCommand(seed, false))
				}
			}
			if total["offers by ticket"] == 0 || total["adds saved"] == 0 {
				t.Errorf("gatherers took %d offers by ticket, and then saved %d pieces of adds", total["offers by ticket"], total["adds saved"])
			}
		})
	}
}
