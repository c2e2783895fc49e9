package auth

import (
	"crypto/tls"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"meterline/internal/wire/transport"
)

// lookEvery spaces a server's looks at its folder. A change counts once two in a row agree, since half a file of tokens would revoke the rest.
const lookEvery = 2 * time.Second

// Watch reloads the credentials when their files change, and at each signal, until stop is called.
func (g *Guard) Watch(signals <-chan os.Signal) (stop func()) {
	stopped := make(chan struct{})
	go func() {
		var looks <-chan time.Time
		var seen, tried digest
		if !g.plain() {
			ticker := time.NewTicker(lookEvery)
			defer ticker.Stop()
			looks, tried = ticker.C, g.current.Load().files
		}
		for {
			select {
			case <-signals:
				if looks != nil {
					tried = fingerprint(g.dir, g.server)
				}
				g.Reload()
			case <-looks:
				before := seen
				if seen = fingerprint(g.dir, g.server); seen == before && seen != tried {
					tried = seen
					g.Reload()
				}
			case <-stopped:
				return
			}
		}
	}()
	return func() { stopped <- struct{}{} }
}

// fingerprint goes by contents, since Kubernetes swaps a link above the files, and `cp -p` keeps their times.
func fingerprint(dir string, as *server) digest {
	var all []byte
	for _, name := range []string{authorityFile, digestsFile, as.certificateFile(), as.keyFile()} {
		text, err := os.ReadFile(filepath.Join(dir, name))
		all = fmt.Appendf(all, "%v %d %s", err, len(text), text)
	}
	return digestOf(string(all))
}

// Folder returns the one that the credentials came from, or nothing.
func (g *Guard) Folder() string { return g.dir }

// rereadAfter keeps a client that dials thousands of nodes from reading its folder for each.
const rereadAfter = 100 * time.Millisecond

// clientFolder keeps the last credentials that could be read, for while their files are being replaced.
type clientFolder struct {
	load   func() (transport.Security, error)
	mu     sync.Mutex
	good   transport.Security
	readAt time.Time
}

func (f *clientFolder) reread() (*tls.Config, string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.readAt) >= rereadAfter {
		if next, err := f.load(); err == nil && (next.Token != "" || f.good.Token == "") {
			f.good = next
		}
		f.readAt = time.Now()
	}
	return f.good.DialTLS, f.good.Token
}
