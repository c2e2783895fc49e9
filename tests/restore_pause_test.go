package tests

import (
	"bytes"
	"encoding/json"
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

func backupWithAnIgnoredTag(t *testing.T) (dest string) {
	old, dest := startCluster(t, setup{}), t.TempDir()
	check(t, old.say("declare ignored-tags firmware").is(0))
	eventually(t, "a write", func() error { return old.nodes[0].post(kw("3", "7", 0, 1)).is(http.StatusNoContent) })
	old.backUp(dest)
	return dest
}

// freezeInPause returns a new cluster, in which the process that begin has started stands still while its restore holds all writes.
func freezeInPause(t *testing.T, begin func(*cluster) (pid int)) *cluster {
	for range 5 { // on a starved machine the pause can pass unseen
		c := newCluster(t, setup{}).found()
		began := time.Now()
		pid := begin(c)
		eventually(t, "the tags", func() error { return c.say("declare").is(0, "firmware") })
		check(t, syscall.Kill(pid, syscall.SIGSTOP))
		if time.Since(began) < setting.MaxAge || c.postLiveReading().is(http.StatusServiceUnavailable, "restore") == nil {
			return c
		}
		check(t, syscall.Kill(pid, syscall.SIGCONT))
	}
	t.Fatal("no restore was seen in its pause")
	return nil
}

func frozenRestoreCommand(t *testing.T) (c *cluster, restore *exec.Cmd) {
	dest := backupWithAnIgnoredTag(t)
	c = freezeInPause(t, func(c *cluster) int {
		restore, _ = c.begin("restore", dest)
		return restore.Process.Pid
	})
	return c, restore
}

func (c *cluster) wantLiveReading() {
	c.t.Helper()
	eventually(c.t, "a live reading", func() error { return c.postLiveReading().is(http.StatusNoContent) })
	check(c.t, c.say("query --feeder 4 --format csv").is(0, "4,8,power.kw,"))
}

func TestAnInterruptedRestoreLetsLiveReadingsIn(t *testing.T) {
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGHUP} {
		t.Run(signal.String(), func(t *testing.T) {
			c, restore := frozenRestoreCommand(t)
			check(t, restore.Process.Signal(signal))
			check(t, restore.Process.Signal(syscall.SIGCONT))
			_ = restore.Wait() // so small a restore may end first
			c.wantLiveReading()
		})
	}
}

func TestAGatewayThatStopsInARestoresPauseLetsLiveReadingsIn(t *testing.T) {
	body := map[string]any{"path": backupWithAnIgnoredTag(t)}
	text, err := json.Marshal(body)
	check(t, err)
	var gateway *node
	c := freezeInPause(t, func(c *cluster) int {
		gateway = c.startGateway(c.nodes[0])
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+gateway.addr+gateway.claimRestore(body), bytes.NewReader(text))
		check(t, err)
		request.Header.Set("Content-Type", "application/json")
		go func() {
			if answer, err := http.DefaultClient.Do(request); err == nil {
				answer.Body.Close()
			}
		}()
		return gateway.program.PID()
	})
	gateway.terminate()
	c.wantLiveReading()
}

func TestKnownBugARestoreThatIsKilledInItsPauseHoldsAllWrites(t *testing.T) {
	c, restore := frozenRestoreCommand(t)
	abort(t, restore)
	time.Sleep(2 * setting.MaxAge)
	knownbug.Shows(t, c.postLiveReading().is(http.StatusNoContent))
}
