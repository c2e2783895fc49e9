package tests

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"meterline/internal/app/localcluster"
	"meterline/internal/lab/testport"
)

// installation is the folder into which the Debian package was unpacked.
type installation struct {
	t    *testing.T
	root string
}

func (in installation) path(name string) string { return filepath.Join(in.root, name) }

// values returns what a file of the package gives to the settings that match a pattern.
func (in installation) values(file, pattern string) (values []string) {
	text, err := os.ReadFile(in.path(file))
	check(in.t, err)
	for _, match := range regexp.MustCompile(`(?m)^`+pattern+`$`).FindAllStringSubmatch(string(text), -1) {
		values = append(values, match[1])
	}
	check(in.t, expect(len(values) > 0, "%s has no line like %s", file, pattern))
	return values
}

// startUnit runs a unit's command as systemd would, on a machine with a /var of its own. The edits are an operator's, to its file of variables.
func (in installation) startUnit(unit string, edits map[string]string) {
	unit, machine := "usr/lib/systemd/system/"+unit, in.t.TempDir()
	variables := in.values(unit, `EnvironmentFile=(.*)`)[0]
	argv := append([]string{"/usr/bin/env", "GOMAXPROCS=2", "PATH=" + in.path("usr/bin")}, in.values(variables, `(\w+=.*)`)...)
	for name, value := range edits {
		in.values(variables, `#?(`+name+`)=.*`)
		argv = append(argv, name+"="+value)
	}
	rooted := strings.NewReplacer("/etc/", in.root+"/etc/", "/var/", machine+"/var/")
	for word := range strings.FieldsSeq(in.values(unit, `ExecStart=(.*)`)[0]) {
		argv = append(argv, rooted.Replace(word))
	}
	program, err := localcluster.StartProgram(argv, filepath.Join(machine, "log"))
	check(in.t, err)
	in.t.Cleanup(func() {
		if err := program.Failure(); err != nil {
			in.t.Errorf("%s %v", unit, err)
		}
		_ = syscall.Kill(program.PID(), syscall.SIGKILL) // a clean stop would wait for the other nodes
		_ = program.Stop()
	})
}

// It packages the program that the other tests run, since a static one shares nothing with Go's cache, and takes minutes to compile.
func TestThePackagesUnitsRunASecuredCluster(t *testing.T) {
	for _, tool := range []string{"dpkg-deb", "curl"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skip("needs " + tool)
		}
	}
	t.Parallel()
	dist, in := t.TempDir(), installation{t, t.TempDir()}
	build(t, "../deploy/release", "go", "run", ".", "-out", dist, "-program", binary)
	build(t, dist, "sha256sum", "--check", "SHA256SUMS")
	build(t, dist, "dpkg-deb", "--extract", fmt.Sprintf("meterline_%s_%s.deb", thisRelease, runtime.GOARCH), in.root)

	program, home := in.path("usr/bin/meterline"), t.TempDir()
	check(t, run(t, home, program, "credentials", "secrets").is(0))
	for _, folder := range []string{"node", "gateway"} {
		check(t, os.Rename(filepath.Join(home, "secrets", folder), in.path("etc/meterline/"+folder)))
	}
	nodes, gateway := testport.ReserveMany(t, 5), freeAddr(t)
	join := strings.Join(nodes[:3], ",")
	for i, addr := range nodes {
		in.startUnit("meterline.service", map[string]string{"METERLINE_LISTEN": addr, "METERLINE_ADVERTISE": addr, "METERLINE_JOIN": join, "METERLINE_NAME": fmt.Sprint("db", i)})
	}
	in.startUnit("meterline-gateway.service", map[string]string{"METERLINE_LISTEN": gateway, "METERLINE_ADDR": join})

	operator := func(args ...string) outcome {
		return run(t, home, program, append(args, "--addr", join, "--credentials", "secrets/admin")...)
	}
	check(t, operator("init", "--if-new").is(0, "is founded", "now names cluster"))
	check(t, operator("init", "--if-new").is(0, "already founded"))
	lines := "power,feeder=14,meter=8812 kw=1.25 1767232800\npower,feeder=14,meter=8813 kw=2 1767232800\npower,feeder=14,meter=8812 kw=4 1772323200\n"
	check(t, os.WriteFile(filepath.Join(home, "lines"), []byte(lines), 0o600))
	check(t, operator("write", "--precision", "s", "lines").is(0))
	const header, first = "feeder,meter,channel,time,value\n", "14,8812,power.kw,2026-01-01T02:00:00Z,1.25\n"
	check(t, operator("query", "--meter", "8812", "--from", "2026-01-01", "--to", "2026-04-01", "--format", "csv").
		is(0, header+first+"14,8812,power.kw,2026-03-01T00:00:00Z,4\n"))
	check(t, operator("query", "--feeder", "14", "--from", "2026-01-01T02:00:00Z", "--to", "2026-01-01T03:00:00Z", "--format", "csv").
		is(0, header+first+"14,8813,power.kw,2026-01-01T02:00:00Z,2\n"))

	eventually(t, "the gateway to answer SQL", func() error {
		token := secret(t, filepath.Join(home, "secrets"), "read", "token")
		return run(t, home, "curl", "--silent", "--cacert", "secrets/read/ca.crt", "--header", "Authorization: Token "+token,
			"--connect-to", "::"+gateway, "--noproxy", "*", "https://localhost/v1/sql", "--data", "select sum(value) from readings").is(0, "sum\n7.25\n")
	})
}
