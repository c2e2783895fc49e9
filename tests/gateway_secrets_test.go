package tests

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"meterline/client"
	"meterline/internal/lab/testport"
)

// recordingGateway holds a gateway's credentials, and keeps all that it is sent.
type recordingGateway struct {
	c    *cluster
	addr string
	mu   sync.Mutex
	sent strings.Builder
}

func (c *cluster) startRecordingGateway() *recordingGateway {
	g, folder := &recordingGateway{c: c, addr: testport.ReserveOn(c.t, c.host)}, filepath.Join(c.secrets, "gateway")
	certificate, err := tls.LoadX509KeyPair(filepath.Join(folder, "gateway.crt"), filepath.Join(folder, "gateway.key"))
	check(c.t, err)
	listener, err := tls.Listen("tcp", g.addr, &tls.Config{Certificates: []tls.Certificate{certificate}})
	check(c.t, err)
	server := httptest.Server{Listener: listener, Config: &http.Server{Handler: g}}
	server.Start()
	c.t.Cleanup(server.Close)
	return g
}

func (g *recordingGateway) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	request, _ := httputil.DumpRequest(r, true)
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.sent.Write(request); r.Method == http.MethodDelete {
		w.WriteHeader(http.StatusNoContent)
		return
	}
	_, _ = w.Write([]byte(`{"queries": [{"id": "abc"}]}`))
}

// during returns what it is sent in the course of an act, before which it has announced itself to every node.
func (g *recordingGateway) during(act func()) string {
	for _, n := range g.c.nodes {
		announced, _ := n.send(http.MethodPut, "/v1/gateways?listen="+g.addr, "")
		check(g.c.t, announced.is(http.StatusNoContent))
	}
	act()
	g.mu.Lock()
	defer g.mu.Unlock()
	defer g.sent.Reset()
	return g.sent.String()
}

func TestGatewaysLearnNoSecretFromCommands(t *testing.T) {
	c, _ := startSecured(t)
	c.fill(1)
	g, dest := c.startRecordingGateway(), t.TempDir()
	holds := func() []string {
		manifest, err := os.ReadFile(slices.Max(backupFiles(t, dest, "backups/*.finished")))
		check(t, err)
		return regexp.MustCompile(`"holds":\[[^]]*`).FindAllString(string(manifest), -1)
	}
	first, err := c.db.Backup(t.Context(), client.Storage{Path: dest}, client.BackupOptions{OnNodes: true})
	check(t, err)
	firstHolds := holds()
	backUp := func() {
		report := c.backUp(dest, "--keep", "1")
		check(t, expect(report.Points == first.Points && slices.Equal(holds(), firstHolds), "it has %d points in %s", report.Points, holds()))
		check(t, meterline(t, "backup", "verify", dest).is(0, "sound"))
	}
	sent := g.during(backUp)
	name := slices.Max(backupFiles(t, dest, pieces))
	data, err := os.ReadFile(name)
	check(t, err)
	data[len(data)/2] ^= 1
	check(t, os.WriteFile(name, data, 0o600))
	sent += g.during(backUp)
	check(t, expect(sent == "", "backups sent a gateway %q", sent))

	eventually(t, "the query to be cancelled", func() error {
		sent += g.during(func() { err = c.command("queries", "cancel", "abc").is(0, "cancelled") })
		return err
	})
	check(t, expect(strings.Contains(sent, "DELETE /v1/queries?id=abc ") && !strings.Contains(sent, "mtl_") && !strings.Contains(sent, "Authorization"), "it was sent %q", sent))
	check(t, c.nodes[0].get("/v1/queries?gateway="+c.nodes[1].addr).is(http.StatusBadRequest, "no such gateway"))
}
