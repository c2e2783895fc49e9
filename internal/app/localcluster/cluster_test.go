package localcluster

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/lab/testport"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func bounded(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	return ctx
}

func script(t *testing.T, body string) string {
	path := filepath.Join(t.TempDir(), "node")
	must(t, os.WriteFile(path, []byte("#!/bin/sh\n"+body+"\n"), 0o755))
	return path
}

func TestClusterSurvivesHandlingAndReopens(t *testing.T) {
	ctx := bounded(t)
	binary, err := BuildBinary(t.TempDir())
	must(t, err)
	config := Config{Binary: binary, Host: testport.NewHost(), Dir: t.TempDir(), Zones: 3}
	c, err := Start(ctx, config)
	must(t, err)
	defer c.Stop()
	if second, err := Start(ctx, config); err == nil {
		second.Stop()
		t.Fatal("a folder was opened twice")
	}

	user, err := client.New(client.Config{Addrs: c.Addrs()})
	must(t, err)
	defer user.Close()
	must(t, user.Write(ctx, []client.Point{{Feeder: "14", Meter: "8812", Channel: "power.kw", Time: 1e18, Value: 1.25}}))

	before := c.PID(1)
	must(t, c.Kill(1))
	if c.PID(1) != 0 {
		t.Error("a killed node has a process id")
	}
	must(t, c.Restart(1))
	must(t, c.Pause(2))
	must(t, c.Resume(2))
	added, err := c.Add()
	must(t, err)
	must(t, c.WaitReady(ctx))
	if added != 5 || c.PID(1) == before {
		t.Errorf("added node %d; node 1 went from process %d to %d", added, before, c.PID(1))
	}
	addrs := c.Addrs()
	must(t, c.Pause(3))
	c.Stop()
	if c.PID(3) != 0 || c.Restart(0) == nil {
		t.Error("a stopped cluster still runs nodes")
	}

	if _, err := Start(ctx, Config{Binary: binary, Dir: config.Dir, Port: 9}); err == nil || !strings.Contains(err.Error(), "must be reopened") {
		t.Errorf("reopening on another port gave %v", err)
	}
	again, err := Start(ctx, config)
	must(t, err)
	defer again.Stop()
	if !slices.Equal(again.Addrs(), addrs) {
		t.Errorf("reopened on %v, want %v", again.Addrs(), addrs)
	}
	rows := user.Query(ctx, client.Query{Meters: []string{"8812"}})
	defer rows.Close()
	if !rows.Next() || rows.Columns().Values[0] != 1.25 {
		t.Errorf("the point is gone: %v", rows.Err())
	}
}

func TestNodeThatDiesIsReportedWithItsLog(t *testing.T) {
	config := Config{Binary: script(t, `case $3 in *node3) echo "$8: disk on fire"; exit 7;; esac; exec sleep 600`), Dir: t.TempDir()}
	for _, word := range []string{"first", "second"} {
		config.Args = []string{word}
		_, err := Start(bounded(t), config)
		if err == nil || !strings.Contains(err.Error(), "node 3") || !strings.Contains(err.Error(), "status 7") ||
			!strings.HasSuffix(err.Error(), "ends:\n"+word+": disk on fire") {
			t.Errorf("got %v", err)
		}
	}
}

func TestSettingsForARealClusterReachNoNode(t *testing.T) {
	t.Setenv("METERLINE_CREDENTIALS", "secrets/admin")
	_, err := Start(bounded(t), Config{Binary: script(t, `echo "credentials: ${METERLINE_CREDENTIALS-none}"; exit 1`), Dir: t.TempDir()})
	if err == nil || !strings.HasSuffix(err.Error(), "credentials: none") {
		t.Errorf("got %v", err)
	}
}

func TestBadConfigsAreRefused(t *testing.T) {
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer taken.Close()
	binary, future := script(t, "exit 1"), t.TempDir()
	must(t, os.WriteFile(filepath.Join(future, layoutFile), []byte(`{"version":2}`), 0o644))
	for want, config := range map[string]Config{
		"needs a folder":       {Binary: binary},
		"no such file":         {Binary: binary + "x", Dir: t.TempDir()},
		"at least 5 nodes":     {Binary: binary, Dir: t.TempDir(), Nodes: 3},
		"cannot have its port": {Binary: binary, Dir: t.TempDir(), Port: taken.Addr().(*net.TCPAddr).Port},
		"has format 2":         {Binary: binary, Dir: future},
	} {
		if _, err := Start(bounded(t), config); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestManyChildrenShareOneThread(t *testing.T) {
	tether, err := newTether()
	must(t, err)
	s, log := newSupervisor(tether), filepath.Join(t.TempDir(), "log")
	sleep, err := exec.LookPath("sleep")
	must(t, err)
	threadsBefore := pprof.Lookup("threadcreate").Count()
	children := make([]*process, 300)
	for i := range children {
		children[i], err = s.start([]string{sleep, "600"}, nil, log)
		must(t, err)
	}
	if grown := pprof.Lookup("threadcreate").Count() - threadsBefore; grown > len(children)/4 {
		t.Errorf("%d children took %d threads", len(children), grown)
	}
	s.close()
	if slices.ContainsFunc(children, (*process).alive) {
		t.Error("a child outlived its supervisor")
	}
}

const parentVariable = "LOCALCLUSTER_TEST_PARENT"

// TestMain doubles as a parent that starts one child, pauses it, and waits to be killed.
func TestMain(m *testing.M) {
	makeTether := map[string]func() (*tether, error){"native": newTether, "watchdog": newWatchdog}[os.Getenv(parentVariable)]
	if makeTether == nil {
		os.Exit(m.Run())
	}
	tether, err := makeTether()
	if err != nil {
		panic(err)
	}
	s := newSupervisor(tether)
	child, err := s.start([]string{"/bin/sh", "-c", "trap '' HUP; exec sleep 600"}, os.Environ(), os.Args[1])
	if err != nil {
		panic(err)
	}
	fmt.Println(child.pid, s.signal(child, syscall.SIGSTOP))
	time.Sleep(time.Hour)
	runtime.KeepAlive(tether)
}

func TestChildrenDieWithAKilledParent(t *testing.T) {
	for _, kind := range []string{"native", "watchdog"} {
		// The child's log is a pipe, which ends when the child does.
		pipe := filepath.Join(t.TempDir(), "log")
		must(t, syscall.Mkfifo(pipe, 0o600))
		parent := exec.CommandContext(bounded(t), os.Args[0], pipe)
		parent.Env = append(os.Environ(), parentVariable+"="+kind)
		output, err := parent.StdoutPipe()
		must(t, err)
		must(t, parent.Start())
		log, err := os.Open(pipe)
		must(t, err)
		defer log.Close()
		line, err := bufio.NewReader(output).ReadString('\n')
		must(t, err)
		must(t, parent.Process.Kill())
		_ = parent.Wait()

		ended := make(chan struct{})
		go func() { _, _ = io.Copy(io.Discard, log); close(ended) }()
		select {
		case <-ended:
		case <-time.After(30 * time.Second):
			pid, _ := strconv.Atoi(strings.Fields(line)[0])
			t.Errorf("%s: the child outlived its parent; killing it gave %v", kind, syscall.Kill(pid, syscall.SIGKILL))
		}
	}
}
