package tests

import (
	"fmt"
	"net/http"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"meterline/internal/cluster/setting"
	"meterline/internal/lab/knownbug"
)

func (c *cluster) postLiveReading() outcome {
	return c.nodes[0].post(fmt.Sprintf("power,feeder=4,meter=8,firmware=2 kw=1 %d", epoch+100))
}

// frozenInItsPause returns a restore that stands still while it holds all writes.
func frozenInItsPause(t *testing.T) (*cluster, *exec.Cmd) {
	old, dest := startCluster(t, setup{}), t.TempDir()
	check(t, old.say("declare ignored-tags firmware").is(0))
	eventually(t, "a write", func() error { return old.nodes[0].post(kw("3", "7", 0, 1)).is(http.StatusNoContent) })
	old.backUp(dest)
	for range 5 { // on a starved machine the pause can pass unseen
		c := newCluster(t, setup{}).found()
		began := time.Now()
		restore, _ := c.begin("restore", dest)
		eventually(t, "the tags", func() error { return c.say("declare").is(0, "firmware") })
		check(t, restore.Process.Signal(syscall.SIGSTOP))
		if time.Since(began) < setting.MaxAge || c.postLiveReading().is(http.StatusServiceUnavailable, "restore") == nil {
			return c, restore
		}
		check(t, restore.Process.Kill())
		_ = restore.Wait() // it may have ended
	}
	t.Fatal("no restore was seen in its pause")
	return nil, nil
}

func TestAnInterruptedRestoreLetsLiveReadingsIn(t *testing.T) {
	c, restore := frozenInItsPause(t)
	check(t, restore.Process.Signal(syscall.SIGTERM))
	check(t, restore.Process.Signal(syscall.SIGCONT))
	check(t, expect(restore.Wait() != nil, "the restore was not interrupted"))
	eventually(t, "a live reading", func() error { return c.postLiveReading().is(http.StatusNoContent) })
	check(t, c.say("query --feeder 4 --format csv").is(0, "4,8,power.kw,"))
}

func TestKnownBugARestoreThatIsKilledInItsPauseHoldsAllWrites(t *testing.T) {
	c, restore := frozenInItsPause(t)
	abort(t, restore)
	time.Sleep(2 * setting.MaxAge)
	knownbug.Shows(t, c.postLiveReading().is(http.StatusNoContent))
}
