package tests

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"meterline/internal/app/localcluster"
	"meterline/internal/lab/testport"
)

// node is one machine: a name, an address and a folder, and at times a process.
type node struct {
	t                    *testing.T
	name, addr, dir, log string
	binary               string
	join, flags          []string
	web                  *http.Client
	scheme               string
	program              *localcluster.Program
	paused               bool
}

func freeAddr(t *testing.T) string { return testport.Reserve(t) }

func (n *node) String() string { return n.name }

func (n *node) start() {
	argv := []string{
		"/usr/bin/env", "GOMAXPROCS=2", n.binary, "node",
		"--dir", n.dir, "--listen", n.addr, "--name", n.name, "--join", strings.Join(n.join, ","),
	}
	program, err := localcluster.StartProgram(slices.Concat(argv, n.flags), n.log)
	check(n.t, err)
	n.program = program
}

func (n *node) running() bool { return n.program != nil && !n.paused }

func (n *node) signal(signal syscall.Signal) {
	check(n.t, n.program.Failure())
	check(n.t, syscall.Kill(n.program.PID(), signal))
}

func (n *node) pause()  { n.signal(syscall.SIGSTOP); n.paused = true }
func (n *node) resume() { n.signal(syscall.SIGCONT); n.paused = false }

// terminate sends SIGTERM and waits for the process to end.
func (n *node) terminate() {
	program := n.program
	n.program, n.paused = nil, false
	check(n.t, program.Stop())
}

// kill sends SIGKILL to all the nodes before it waits for any.
func kill(nodes ...*node) {
	for _, n := range nodes {
		n.signal(syscall.SIGKILL)
	}
	for _, n := range nodes {
		n.terminate()
	}
}

// destroy kills the nodes and empties their folders.
func destroy(nodes ...*node) {
	kill(nodes...)
	for _, n := range nodes {
		check(n.t, os.RemoveAll(n.dir))
	}
}

func start(nodes ...*node) {
	for _, n := range nodes {
		n.start()
	}
}

func (n *node) url(path string) string { return n.scheme + "://" + n.addr + path }

// send makes an HTTP request, with headers as pairs. A broken exchange has code 0.
func (n *node) send(method, path, body string, headers ...string) (outcome, http.Header) {
	request, err := http.NewRequestWithContext(n.t.Context(), method, n.url(path), strings.NewReader(body))
	if err != nil {
		return outcome{0, err.Error()}, nil
	}
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	request.Host = request.Header.Get("Host")
	response, err := n.web.Do(request)
	if err != nil {
		return outcome{0, err.Error()}, nil
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return outcome{0, err.Error()}, nil
	}
	return outcome{response.StatusCode, string(text)}, response.Header
}

func (n *node) get(path string, headers ...string) outcome {
	answer, _ := n.send(http.MethodGet, path, "", headers...)
	return answer
}

const writePath = "/api/v2/write?precision=s"

// post writes line protocol with times in seconds.
func (n *node) post(lines string, headers ...string) outcome {
	answer, _ := n.send(http.MethodPost, writePath, lines, headers...)
	return answer
}

// metric waits until the node reports a metric, whose name may include labels.
func (n *node) metric(name string) (value float64) {
	n.t.Helper()
	line := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(name) + ` (\S+)$`)
	eventually(n.t, name+" of "+n.name, func() (err error) {
		answer := n.get("/metrics")
		match := line.FindStringSubmatch(answer.text)
		if match == nil {
			return errors.Join(fmt.Errorf("it is missing from %.200s", answer.text), n.program.Failure())
		}
		value, err = strconv.ParseFloat(match[1], 64)
		return err
	})
	return value
}

func (n *node) awaitMetric(name string, ok func(float64) bool) {
	n.t.Helper()
	eventually(n.t, name+" of "+n.name, func() error {
		value := n.metric(name)
		return expect(ok(value), "it is %v", value)
	})
}

func zero(value float64) bool     { return value == 0 }
func positive(value float64) bool { return value > 0 }

func (n *node) copied() float64 { return n.metric("meterline_repair_bytes_total") }
func (n *node) stored() float64 { return n.metric("meterline_segment_bytes") }

func (n *node) logged() string {
	text, _ := os.ReadFile(n.log)
	return string(text)
}

// segments returns the sizes of the node's files of points, by path.
func (n *node) segments() map[string]int64 {
	paths, _ := filepath.Glob(filepath.Join(n.dir, "points", "*.seg"))
	sizes := map[string]int64{}
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			sizes[path] = info.Size()
		}
	}
	return sizes
}
