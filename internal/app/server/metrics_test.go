package server

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
)

// A node that lived on would keep its loop busy for ever, and still say that it is ready.
func TestAPanicInAScrapesTurnEndsTheProcess(t *testing.T) {
	const inChild = "METERLINE_TEST_PANICS"
	if os.Getenv(inChild) != "" {
		s, registry := new(server), prometheus.NewRegistry()
		s.current.Store(&runner{server: s, loop: newLoop()}) // with no node, its turn panics
		registry.MustRegister(nodeCollector{s})
		_, err := registry.Gather()
		t.Log(err)
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), inChild+"=1")
	if said, err := child.CombinedOutput(); err == nil || !strings.Contains(string(said), "takeTurn") {
		t.Errorf("it ended with %v: %s", err, said)
	}
}
