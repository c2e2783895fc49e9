// Command turns checks the rule of journal/one-reading-one-value.md in every order of its steps, and then again with each
// part of the rule left out. It fails if the whole rule breaks a promise, or if no promise needs one of the parts.
package main

import (
	"fmt"
	"os"
)

func main() {
	failed := false
	for _, flaw := range []flaw{sound, yieldAtOnce, anyRegistration, anyTenure, noSecondLook, ackAtOnce, trustedPayer, blindPayer, hastyDelete, hastyScan, anyOrder, noClosingLook} {
		states, fault := 0, ""
		for _, sc := range scenarios() {
			sc.flaw = flaw
			seen, found := explore(&sc)
			if states, fault = states+seen, found; fault != "" {
				break
			}
		}
		fmt.Printf("%-62q %9d states: %s\n", flaw, states, fault)
		failed = failed || (flaw == sound) != (fault == "")
	}
	if failed {
		os.Exit(1)
	}
}

func scenarios() (all []scenario) {
	for _, unique := range []bool{false, true} {
		for _, pair := range [][]int{{empty, feederF}, {feederF, feederG}} {
			for _, deleted := range pair {
				all = append(all, scenario{unique: unique, writers: pair, deletes: deleted, reads: true})
			}
		}
	}
	for _, unique := range []bool{false, true} {
		for _, three := range [][]int{{empty, feederF, empty}, {empty, feederF, feederF}, {feederF, feederG, feederF}, {empty, feederF, feederG}} {
			for _, live := range []bool{false, true} {
				all = append(all, scenario{unique: unique, writers: three, live: [3]bool{2: live}, deletes: feederF})
			}
		}
	}
	return all
}

// explore returns the first fault in any state that the scenario can reach.
func explore(sc *scenario) (states int, fault string) {
	seen, due := map[state]bool{{}: true}, []state{{}}
	next := func(s state) {
		if !seen[s] {
			seen[s], due = true, append(due, s)
		}
	}
	for len(due) > 0 && fault == "" {
		s := due[len(due)-1]
		due, fault = due[:len(due)-1], s.fault(sc)
		for i := range sc.writers {
			s.write(i, sc, next)
		}
		for i := range s.payers {
			s.pay(i, sc, next)
		}
		if s.delete(sc, next); sc.reads {
			s.read(sc, next)
		}
	}
	return len(seen), fault
}
