// Command turns checks the rule of journal/one-reading-one-value.md in every order of its steps, and then again with each
// part of the rule left out. It fails if the whole rule breaks a promise, or if no promise needs one of the parts.
package main

import (
	"fmt"
	"os"
)

func main() {
	stays := check(stayScenarios, greedyTake, wideningJoin, trustedJoin, silentMerge, silentYield, lastingGap, lateOutcome, yieldUnpaid)
	changes := check(idsScenarios, hastyChange, unpaidChange, earlyPayer, anyTarget, lastingCheck)
	writes := check(scenarios, yieldAtOnce, anyRegistration, anyTenure, noSecondLook, ackAtOnce, trustedPayer, blindPayer, hastyDelete, hastyScan, anyOrder, noClosingLook)
	if !writes || !changes || !stays {
		os.Exit(1)
	}
}

type model interface {
	explore() (states int, fault string)
}

// check reports whether the models have no fault, and have one with each of the flaws.
func check(models func(flaw) []model, flaws ...flaw) bool {
	passed := true
	for _, flaw := range append([]flaw{sound}, flaws...) {
		states, fault := 0, ""
		for _, m := range models(flaw) {
			seen, found := m.explore()
			if states, fault = states+seen, found; fault != "" {
				break
			}
		}
		fmt.Printf("%-62q %9d states: %s\n", flaw, states, fault)
		passed = passed && (flaw == sound) == (fault == "")
	}
	return passed
}

func scenarios(flaw flaw) (all []model) {
	for _, unique := range []bool{false, true} {
		for _, pair := range [][]int{{empty, feederF}, {feederF, feederG}} {
			for _, deleted := range pair {
				all = append(all, &scenario{flaw: flaw, unique: unique, writers: pair, deletes: deleted, reads: true})
			}
		}
	}
	for _, unique := range []bool{false, true} {
		for _, three := range [][]int{{empty, feederF, empty}, {empty, feederF, feederF}, {feederF, feederG, feederF}, {empty, feederF, feederG}} {
			for _, live := range []bool{false, true} {
				all = append(all, &scenario{flaw: flaw, unique: unique, writers: three, live: [3]bool{2: live}, deletes: feederF})
			}
		}
	}
	return all
}

// explore returns the first fault in any state that can be reached. visit gives a state's successors to next, and returns its fault.
func explore[S comparable](first S, visit func(s S, next func(S)) string) (states int, fault string) {
	seen, due := map[S]bool{first: true}, []S{first}
	next := func(s S) {
		if !seen[s] {
			seen[s], due = true, append(due, s)
		}
	}
	for len(due) > 0 && fault == "" {
		s := due[len(due)-1]
		due = due[:len(due)-1]
		fault = visit(s, next)
	}
	return len(seen), fault
}

func (sc *scenario) explore() (states int, fault string) {
	return explore(state{}, func(s state, next func(state)) string {
		for i := range sc.writers {
			s.write(i, sc, next)
		}
		for i := range s.payers {
			s.pay(i, sc, next)
		}
		if s.delete(sc, next); sc.reads {
			s.read(sc, next)
		}
		return s.fault(sc)
	})
}
