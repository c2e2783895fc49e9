package syntax

import (
	"runtime"
	"strings"
	"testing"

	"meterline/internal/sql/budget"
	"meterline/internal/sql/sqlerr"
)

func expectParse(t *testing.T, text string, want sqlerr.Code) {
	t.Helper()
	failure := sqlerr.Try(func() { Parse(t.Context(), budget.New(t.Context()), text) })
	if failure == nil && want != "" || failure != nil && failure.Code != want {
		t.Errorf("%.40s: got %v, want %q", text, failure, want)
	}
}

func TestATextThatTakesMinutesHoldsUpNothingElse(t *testing.T) {
	Load()
	refused := make(chan struct{})
	go func() {
		defer close(refused)
		expectParse(t, "select 1 "+strings.Repeat("+", 250_000)+" 1", sqlerr.TooComplex)
	}()
	for served := 0; ; served++ {
		select {
		case <-refused:
			if served < 10 {
				t.Errorf("only %d others were parsed meanwhile", served)
			}
			return
		default:
			runtime.GC()
			expectParse(t, "select 1", "")
		}
	}
}

func TestATreeThatDoublesAtEachLevelIsRefused(t *testing.T) {
	text := "1"
	for range 40 {
		text = "(with x as (update t set (a, b) = (select " + text + ")) select 1)"
	}
	expectParse(t, "select "+text+strings.Repeat(" ", quickBytes), sqlerr.TooComplex)
	expectParse(t, "select 1"+strings.Repeat(", 1", quickBytes), "")
}

func TestAKilledParserCostsNoStatement(t *testing.T) {
	expectParse(t, "select 1", "")
	child := <-quick.free
	if err := child.command.Process.Kill(); err != nil {
		t.Error(err)
	}
	quick.free <- child
	expectParse(t, "select 1", "")
}

func TestADeepTextNeverGrowsTheStackThatShortOnesUse(t *testing.T) {
	deep := "select 1" + strings.Repeat("+0", 150)
	if got := quick.parse(t.Context(), deep); got.Failure == nil {
		t.Error("the quick lane took it")
	}
	expectParse(t, deep, "")
}
