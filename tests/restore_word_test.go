package tests

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"meterline/client"
)

func TestARestoreLeavesIDsThatAnAdminHasLeftUndeclared(t *testing.T) {
	c, dest := startCluster(t, setup{}), t.TempDir()
	check(t, c.command("declare", "ids", "unique").is(0))
	c.send("1", "3@0=2")
	c.backUp(dest)

	c = newCluster(t, setup{}).found()
	check(t, c.command("declare", "ids", "undeclared").is(0))
	check(t, c.command("restore", dest).is(0))
	c.send("1", "4@0=3")
	check(t, c.command("query", "--feeder", "3", "--format", "csv").is(0, ",2\n"))
	facts, err := c.db.Declarations(t.Context())
	check(t, expect(err == nil && facts.IDs == client.IDsUndeclared, "ids are %s: %v", facts.IDs, err))
}

// pausing holds a command up wherever it bounds its next step.
type pausing struct {
	context.Context
	pause func()
}

func (p pausing) Deadline() (time.Time, bool) {
	p.pause()
	return p.Context.Deadline()
}

func TestResentLiftsNoMarkOfAPartialRestoreWithinItsSurvey(t *testing.T) {
	old, dest := smallBackup(t)
	old.interruptRestore(dest, client.RestoreOptions{VerifyOptions: onFeeder("2"), Overwrite: true}, "load")
	check(t, old.command("backup", dest, "--partial").is(3))

	c := newCluster(t, setup{}).found()
	s := c.settle()[0]
	lost := without(s.seats, s.keepers[0], s.keepers[1])
	destroy(lost...)
	start(lost...)
	c.awaitProblem("accept-loss")
	check(t, c.command("node", "forget", "--accept-loss", lost[0].name, lost[1].name, lost[2].name).is(0))
	const survey = "survey the empty feeder"
	before := c.logged(survey)
	var restored outcome
	restore := sync.OnceFunc(func() { restored = c.command("restore", dest, "--partial") })
	err := c.connect(c.running()...).Resent(pausing{t.Context(), func() {
		if c.logged(survey) > before {
			restore()
		}
	}})
	check(t, restored.is(3))
	c.marked([]string{"--feeder", "2"}, []string{"--meter", "20"})
	check(t, expect(err != nil && strings.Contains(err.Error(), "a partial restore"), "it ended with %v", err))
	check(t, c.command("loss", "resent", "--all").is(0))
	check(t, c.command("query", "--feeder", "2").is(0))
}
