package replica

import "fmt"

// The logs of earlier releases replay by the rules of version 4, and so does a founding range's first entry. Those rules can hide
// a correction. So a range answers no call, and does no job, until its leader has logged a version that this program speaks.

func (s *seat) serves() bool { return s.state.Version() >= s.host.Spoken.Earliest }

func (s *seat) conversionProblem() string {
	return fmt.Sprintf("it has yet to log version %d; nothing need be done", s.host.version)
}

// isOldDebt reports whether a debt is of version 4. That could leave one while unique ids were spreading, beside a later write
// under another feeder. Nothing stored tells which value is the later, so its payer overwrites neither.
func (s *seat) isOldDebt(index uint64) bool { return index < s.convertedAt }

// hasOldDebts holds up the floor and splits. Either would leave some seat a snapshot that has the debts, and no log that tells their age.
func (s *seat) hasOldDebts() bool {
	debts := s.state.Turns.Debts
	return len(debts) > 0 && s.isOldDebt(debts[0].Index)
}
