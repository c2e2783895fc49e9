package cli

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"meterline/internal/lab/testport"
)

// launch runs the program until the test ends. stop sends SIGTERM, and expects a clean exit.
func launch(t *testing.T, dir string, args ...string) (stdout *bufio.Scanner, stop func()) {
	cmd := exec.CommandContext(t.Context(), binary, args...)
	var stderr strings.Builder
	cmd.Dir, cmd.Stderr = dir, &stderr
	pipe, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	return bufio.NewScanner(pipe), func() {
		_ = cmd.Process.Signal(syscall.SIGTERM)
		if err := cmd.Wait(); err != nil {
			t.Errorf("%q: %v\n%s", args, err, stderr.String())
		}
	}
}

func TestDemoRunsFromAnyFolderAndReopens(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	up := func(args ...string) (user, func()) {
		lines, stop := launch(t, dir, args...)
		for lines.Scan() {
			if words := strings.Fields(lines.Text()); len(words) > 2 && words[0] == "ready" {
				if lines.Scan(); !strings.Contains(lines.Text(), "http://"+words[2]+"/") {
					t.Errorf("want the console's address, got %q", lines.Text())
				}
				return user{t, words[2]}, stop
			}
		}
		stop()
		t.Fatal("it never said ready")
		return user{}, nil
	}
	u, stop := up("up", "--demo", "--port", "0")
	stdout, _ := u.run(0, "", "query", "--meter", "8812", "--channel", "power.kw", "--last", "90d", "--format", "csv")
	if rows := strings.Count(stdout, "\n14,8812,"); rows < 760_000 {
		t.Errorf("90 days have only %d points", rows)
	}
	u.run(0, "p,meter=mine w=1 0", "write")
	stop()

	u, stop = up("up")
	defer stop()
	u.contains(u.request(200, "GET", "/v1/points?meter=mine", ""), "mine")
}

func TestSecuredCluster(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	secrets := filepath.Join(dir, "secrets")
	addrs := testport.ReserveMany(t, 5)
	host, _, _ := strings.Cut(addrs[0], ":")
	user{t: t}.run(0, "", "credentials", secrets, "--host", host)
	for _, addr := range addrs {
		_, stop := launch(t, dir, "node", "--dir", t.TempDir(), "--listen", addr, "--join", strings.Join(addrs, ","), "--credentials", "secrets/node")
		defer stop()
	}
	u := user{t, addrs[0]}
	as := func(right string) string { return "--credentials=" + filepath.Join(secrets, right) }
	u.run(exitFailed, "", "init", as("write"))
	u.run(0, "", "init", as("admin"), "--feeder-tag", "line", "--meter-tag", "id", "--timeout", "1m")
	u.run(0, "p,line=3,id=4 w=1 0", "write", as("write"))
	u.run(exitFailed, "p,line=3,id=4 w=2 0", "write", as("read"))
	u.run(exitFailed, "", "query", "--meter", "4", as("write"))
	stdout, _ := u.run(0, "", "query", "--meter", "4", "--format", "csv", as("read"))
	u.equal(stdout, csvHeader+"3,4,p.w,1970-01-01T00:00:00Z,1\n")

	authority, _ := os.ReadFile(filepath.Join(secrets, "read", "ca.crt"))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	https := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}}
	for route, statuses := range map[string]map[string]int{
		"GET /ping":               {"nobody": 204},
		"POST /write":             {"nobody": 401, "read": 403, "write": 204},
		"GET /v1/points?meter=4":  {"nobody": 401, "write": 403, "read": 200},
		"GET /v1/status":          {"nobody": 401, "write": 403},
		"GET /metrics":            {"nobody": 401, "read": 200},
		"GET /debug/pprof/heap":   {"read": 403, "write": 403, "admin": 200},
		"GET /debug/pprof/trace?": {"read": 403},
	} {
		method, path, _ := strings.Cut(route, " ")
		for right, want := range statuses {
			token, _ := os.ReadFile(filepath.Join(secrets, right, "token"))
			request, _ := http.NewRequest(method, "https://"+u.addr+path, nil)
			request.Header.Set("Authorization", "Token "+strings.TrimSpace(string(token)))
			response, err := https.Do(request)
			if err != nil {
				t.Fatal(err)
			}
			if response.Body.Close(); response.StatusCode != want {
				t.Errorf("%s as %s: %s, want %d", route, right, response.Status, want)
			}
		}
	}
}
