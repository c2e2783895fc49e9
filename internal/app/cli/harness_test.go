package cli

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	"meterline/internal/app/localcluster"
	"meterline/internal/lab/testport"
)

// binary is the meterline program. Nodes are real processes; client commands run in the test's own.
var binary string

func TestMain(m *testing.M) {
	// Client commands must reach the tests' own nodes, whatever cluster the shell is set up for.
	for _, name := range []string{"ADDR", "CREDENTIALS", "TOKEN"} {
		os.Unsetenv(environmentPrefix + name)
	}
	dir, err := os.MkdirTemp("", "meterline-cli")
	if err == nil {
		defer os.RemoveAll(dir)
		binary, err = localcluster.BuildBinary(dir)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	m.Run()
}

// user runs commands and requests against one node.
type user struct {
	t    testing.TB
	addr string
}

func startCluster(t testing.TB) (*localcluster.Cluster, user) {
	nodes, err := localcluster.Start(t.Context(), localcluster.Config{Binary: binary, Host: testport.NewHost(), Dir: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(nodes.Stop)
	return nodes, user{t, nodes.Addrs()[0]}
}

// run returns a command's standard output and error, having checked its exit code.
func (u user) run(wantCode int, stdin string, args ...string) (stdout, stderr string) {
	u.t.Helper()
	if u.addr != "" {
		args = append(args, "--addr", u.addr)
	}
	var out, errs strings.Builder
	if code := Run(u.t.Context(), args, strings.NewReader(stdin), &out, &errs); code != wantCode {
		u.t.Fatalf("%q: exit code %d, want %d\n%.500s%s", args, code, wantCode, out.String(), errs.String())
	}
	return out.String(), errs.String()
}

// request returns the body of an answer, having checked its status.
func (u user) request(wantStatus int, method, path, body string) string {
	u.t.Helper()
	request, err := http.NewRequestWithContext(u.t.Context(), method, "http://"+u.addr+path, strings.NewReader(body))
	if err != nil {
		u.t.Fatal(err)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		u.t.Fatal(err)
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != wantStatus {
		u.t.Fatalf("%s %s: %s, want %d; %v\n%.500s", method, path, response.Status, wantStatus, err, text)
	}
	return string(text)
}

func (u user) contains(text, part string) {
	u.t.Helper()
	if !strings.Contains(text, part) {
		u.t.Errorf("%q is not in %.1000q", part, text)
	}
}

func (u user) equal(got, want string) {
	u.t.Helper()
	if got != want {
		u.t.Errorf("got\n%.1000s\nwant\n%.1000s", got, want)
	}
}

const csvHeader = "feeder,meter,channel,time,value\n"
