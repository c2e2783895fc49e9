// Package knownbug marks tests that are expected to fail. Each is named in docs/known-issues.md.
//
// Such a test sets its case up as any other does, so a broken set-up still fails. Only its verdict comes here.
package knownbug

import "testing"

// Shows takes the symptom of a bug that is still open. It fails the test if there is none, so that the mark goes with the bug.
func Shows(t testing.TB, symptom error) {
	t.Helper()
	if symptom == nil {
		t.Error("the known bug did not show: make this an ordinary test, and take it out of docs/known-issues.md")
		return
	}
	t.Logf("known bug, as expected: %v", symptom)
}

// MayShow is Shows for a bug that shows only now and then. It reports the outcome, and fails on neither.
func MayShow(t testing.TB, symptom error) {
	t.Helper()
	if symptom == nil {
		t.Log("the known bug did not show this time, which proves nothing")
		return
	}
	t.Logf("known bug, which shows now and then: %v", symptom)
}
