package tests

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestGatewaysReadABackupBack(t *testing.T) {
	c, visitor := startSecured(t)
	f, dest := c.fill(1), t.TempDir()
	admin := []string{"Authorization", "Token " + secret(t, c.secrets, "admin", "token")}
	holds := func() []string {
		manifest, err := os.ReadFile(slices.Max(backupFiles(t, dest, "backups/*.finished")))
		check(t, err)
		return regexp.MustCompile(`"holds":\[[^]]*`).FindAllString(string(manifest), -1)
	}
	first := c.backUp(dest)
	firstHolds := holds()
	g := c.startGateway(visitor, "--credentials", filepath.Join(c.secrets, "gateway"))
	// A node forgets a gateway that has been held up, and then reads back itself.
	withGateway := func(prepare func()) {
		t.Helper()
		const act = "/v1/backup/check"
		eventually(t, "the gateway to read back", func() error {
			prepare()
			before := strings.Count(g.logged(), act)
			report := c.backUp(dest, "--keep", "1")
			check(t, expect(report.Points == first.Points && slices.Equal(holds(), firstHolds), "it has %d points in %s", report.Points, holds()))
			check(t, meterline(t, "backup", "verify", dest).is(0, "sound"))
			return expect(strings.Count(g.logged(), act) > before, "it was not asked")
		})
	}
	withGateway(func() {})
	withGateway(func() {
		name := slices.Max(backupFiles(t, dest, pieces))
		data, err := os.ReadFile(name)
		check(t, err)
		data[len(data)/2] ^= 1
		check(t, os.WriteFile(name, data, 0o600))
	})
	denied, _ := g.send(http.MethodPut, "/v1/backup/check", `{"Action": "check"}`, "Authorization", "Token "+secret(t, c.secrets, "read", "token"))
	check(t, denied.is(http.StatusForbidden))
	refused, _ := g.send(http.MethodPut, "/v1/backup/check", `{"Action": "load"}`, admin...)
	check(t, refused.is(http.StatusBadRequest))

	// The nodes still name it.
	check(t, f.write(t.Context(), 0, 10))
	g.pause()
	defer g.resume()
	c.backUp(dest)
	other := newCluster(t, setup{}).found()
	check(t, other.command("restore", dest).is(0))
	f.owed().restoredIn(other, f)
}
