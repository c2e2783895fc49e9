package tests

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
)

func TestThePythonPackage(t *testing.T) {
	if python == "" {
		t.Skip("set METERLINE_TEST_PYTHON to a Python with pip, pyarrow, polars, duckdb and pandas")
	}
	c, _ := startSecured(t)
	installed := t.TempDir()
	var pids []string
	for _, n := range c.nodes {
		pids = append(pids, strconv.Itoa(n.program.PID()))
	}
	run := func(args ...string) {
		command := exec.CommandContext(t.Context(), python, args...)
		command.Env = append(os.Environ(), "PYTHONPATH="+installed, "PYTHONDONTWRITEBYTECODE=1", "TEST_PROGRAM="+binary, "TEST_SECRETS="+c.secrets,
			"TEST_ADDRS="+strings.Join(addrs(c.nodes), ","), "TEST_NODES="+strings.Join(pids, ","))
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
	}
	run("-m", "pip", "install", "--no-deps", "--no-index", "--no-cache-dir", "--target", installed, filepath.Join("..", "python"))
	c.fill(3)
	run(filepath.Join("..", "python", "tests", "test_meterline.py"))
}

func TestOnlyTheSharedLibraryUsesCgo(t *testing.T) {
	list := exec.CommandContext(t.Context(), "go", "list", "-deps", "-f", "{{if and .CgoFiles (not .Standard)}}{{.ImportPath}}{{end}}", "../cmd/meterline", "../cmd/libmeterline")
	list.Env = append(os.Environ(), "CGO_ENABLED=1")
	if out, err := list.Output(); err != nil || strings.TrimSpace(string(out)) != "meterline/cmd/libmeterline" {
		t.Errorf("these use cgo: %s, %v", out, err)
	}
}
