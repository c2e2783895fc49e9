package auth

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
)

// grant is what one token, or any node certificate of one authority, allows.
type grant struct {
	holder
	// valid ends when the token or the authority is withdrawn.
	valid    context.Context
	withdraw context.CancelFunc
	// quota is nil if there are no limits.
	quota atomic.Pointer[quota]
}

// holder is a right, and the name under which its use is logged.
type holder struct {
	Right
	name string
}

func newGrant(h holder) *grant {
	g := &grant{holder: h}
	g.valid, g.withdraw = context.WithCancel(context.Background())
	return g
}

// plainGrant is that of every program on the machine of a node without credentials.
var plainGrant = newGrant(holder{Peer, "(none)"})

// credentials are the contents of a node's folder at one time.
type credentials struct {
	listen *tls.Config
	// files is the folder's fingerprint from just before it was read.
	files digest
	// tokens are keyed by their digests, and authorities by those of their certificates.
	tokens, authorities map[digest]*grant
}

func loadCredentials(dir string, as *server) (*credentials, error) {
	files := fingerprint(dir, as)
	dial, err := loadTLS(dir, as)
	if err != nil {
		return nil, err
	}
	authorities, err := loadAuthorities(dir)
	if err != nil {
		return nil, err
	}
	path := filepath.Join(dir, digestsFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("reading credentials: %w", err)
	}
	tokens, err := parseDigests(string(text))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	c := &credentials{files: files, tokens: tokens, authorities: map[digest]*grant{}, listen: &tls.Config{
		MinVersion:                  tls.VersionTLS12,
		Certificates:                dial.Certificates,
		ClientCAs:                   dial.RootCAs,
		ClientAuth:                  tls.VerifyClientCertIfGiven,
		DynamicRecordSizingDisabled: true,
		NextProtos:                  []string{"http/1.1"},
	}}
	for _, authority := range authorities {
		c.authorities[digestOf(string(authority.Raw))] = newGrant(holder{Peer, "(node)"})
	}
	return c, nil
}

func (c *credentials) certificate() *tls.Certificate { return &c.listen.Certificates[0] }

// verify checks a server's certificate.
func verify(chain []*x509.Certificate, authorities *x509.CertPool, name string) error {
	options := x509.VerifyOptions{Roots: authorities, DNSName: name, Intermediates: x509.NewCertPool()}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	if _, err := chain[0].Verify(options); err != nil {
		return &tls.CertificateVerificationError{UnverifiedCertificates: chain, Err: err}
	}
	return nil
}

// dialTLS returns a configuration that uses the credentials in force at each handshake.
func (g *Guard) dialTLS() *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		ServerName:                  NodeName,
		DynamicRecordSizingDisabled: true,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			if g.server != nodeServer {
				return new(tls.Certificate), nil // which is none
			}
			return g.current.Load().certificate(), nil
		},
		// The built-in check cannot change its authorities, so VerifyConnection takes its place.
		InsecureSkipVerify: true, //nolint:gosec // see above
		VerifyConnection: func(state tls.ConnectionState) error {
			return verify(state.PeerCertificates, g.current.Load().listen.ClientCAs, NodeName)
		},
	}
}

// Reload reads the node's folder again, and logs the outcome. Connections that
// were admitted by a token or an authority that has gone are closed. If any file
// is bad, nothing changes. It is for one goroutine at a time.
func (g *Guard) Reload() {
	if err := g.reload(); err != nil {
		g.logger().Error("the credentials were not reloaded, and nothing has changed", "error", err)
		return
	}
	now := g.current.Load()
	g.logger().Info("reloaded the credentials", "tokens", len(now.tokens), "authorities", len(now.authorities), "certificate_expires", now.certificate().Leaf.NotAfter)
}

func (g *Guard) reload() error {
	old := g.current.Load()
	if old == nil {
		return errors.New("this node was started without --credentials")
	}
	next, err := loadCredentials(g.dir, g.server)
	if err != nil {
		return err
	}
	if len(next.tokens) == 0 && len(old.tokens) > 0 {
		return fmt.Errorf("%s lists no token", digestsFile)
	}
	// The other nodes still show that certificate, so this one would be cut off.
	if err := verify([]*x509.Certificate{old.certificate().Leaf}, next.listen.ClientCAs, g.server.name); err != nil {
		return fmt.Errorf("%s does not trust the certificate in use; append the new authority first, and remove the old one last: %w", authorityFile, err)
	}
	gone := append(carryOver(old.tokens, next.tokens), carryOver(old.authorities, next.authorities)...)
	g.current.Store(next)
	for _, each := range gone {
		each.withdraw()
	}
	return nil
}

// carryOver keeps the grants that have not changed but for their limits, and so their connections. It returns the others.
func carryOver(old, next map[digest]*grant) (gone []*grant) {
	for sum, each := range old {
		if same, ok := next[sum]; ok && same.holder == each.holder {
			each.takeLimitsOf(same)
			next[sum] = each
		} else {
			gone = append(gone, each)
		}
	}
	return gone
}
