package auth

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"time"

	"meterline/internal/wire/transport"
)

// ForNode loads a node's credentials from its folder, or from the folder that
// holds it. With dir empty the node is plain, and serves only its own machine.
func ForNode(dir string) (transport.Security, *Guard, error) {
	if dir == "" {
		guard := &Guard{}
		return transport.Security{Admit: guard.admit}, guard, nil
	}
	return nodeServer.load(descend(dir))
}

// ForGateway is ForNode for a gateway, which calls nodes with the token in its folder. It also
// takes a node's folder, since credentials may have no other, and is then a peer: the result has no token.
func ForGateway(dir string) (transport.Security, *Guard, error) {
	if dir != "" && !exists(dir, authorityFile) && exists(dir, GatewayFolder) {
		dir = filepath.Join(dir, GatewayFolder)
	}
	if dir == "" || exists(descend(dir), nodeServer.keyFile()) {
		return ForNode(dir)
	}
	security, guard, err := gatewayServer.load(dir)
	if err == nil {
		var dial transport.Security
		dial, err = ForClient(dir, "", security.DialTLS)
		security.Token, security.Reread = dial.Token, dial.Reread
	}
	return security, guard, err
}

func (s *server) load(dir string) (transport.Security, *Guard, error) {
	if !exists(dir, s.keyFile()) && exists(dir, tokenFile) {
		return transport.Security{}, nil, fmt.Errorf("%s holds a client's credentials; a %s needs the folder named %[2]q", dir, s.folder)
	}
	loaded, err := loadCredentials(dir, s)
	if err != nil {
		return transport.Security{}, nil, err
	}
	guard := &Guard{dir: dir, server: s}
	guard.current.Store(loaded)
	listen := &tls.Config{
		MinVersion:         tls.VersionTLS12,
		GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return guard.current.Load().listen, nil },
	}
	return transport.Security{DialTLS: guard.dialTLS(), ListenTLS: listen, Admit: guard.admit}, guard, nil
}

// ForClient says how a client dials. Every argument is optional, and with none
// the client is plain. token and config take precedence over what dir holds.
// A node's folder makes the client a peer, unless a token is given. A token
// never travels without TLS: alone, it uses the system's trusted authorities.
// What comes from dir is read again for new connections, so a running client follows a change of credentials.
func ForClient(dir, token string, config *tls.Config) (transport.Security, error) {
	security, err := loadClient(dir, token, config)
	if err != nil || dir == "" {
		return security, err
	}
	if dir, err = filepath.Abs(dir); err != nil { // the program may change its working folder
		return transport.Security{}, err
	}
	folder := &clientFolder{good: security, readAt: time.Now(), load: func() (transport.Security, error) { return loadClient(dir, token, config) }}
	security.Reread = folder.reread
	return security, nil
}

func loadClient(dir, token string, config *tls.Config) (transport.Security, error) {
	if dir != "" {
		dir = descend(dir)
		var as *server
		if token == "" && exists(dir, nodeServer.keyFile()) {
			as = nodeServer
		}
		loaded, err := loadTLS(dir, as)
		if err != nil {
			return transport.Security{}, err
		}
		config = cmp.Or(config, loaded)
		if token == "" && as == nil {
			if token, err = readToken(dir); err != nil {
				return transport.Security{}, err
			}
		}
	}
	token = strings.TrimSpace(token)
	if token != "" && config == nil {
		config = &tls.Config{MinVersion: tls.VersionTLS12}
	}
	return transport.Security{DialTLS: config, Token: token}, nil
}

func readToken(dir string) (string, error) {
	text, err := os.ReadFile(filepath.Join(dir, tokenFile))
	if err != nil {
		return "", fmt.Errorf("no token was given, and the credentials have none: %w", err)
	}
	return strings.TrimSpace(string(text)), nil
}

// OrGateway has a result of ForClient take a gateway's certificate as well as a node's.
// It is only for an address that the user has given, since a gateway sees the token.
func OrGateway(security transport.Security) transport.Security {
	if security.DialTLS == nil || security.DialTLS.ServerName != NodeName {
		return security
	}
	config := security.DialTLS.Clone()
	config.InsecureSkipVerify = true // the built-in check takes only one name
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if verify(state.PeerCertificates, config.RootCAs, transport.GatewayName) == nil {
			return nil
		}
		return verify(state.PeerCertificates, config.RootCAs, NodeName)
	}
	security.DialTLS, security.Reread = config, nil
	return security
}

// ForGateways says how a node calls gateways. It shows them its certificate, which gives away no secret.
func (g *Guard) ForGateways() transport.Security {
	if g.plain() {
		return transport.Security{}
	}
	config := g.dialTLS()
	config.RootCAs = g.current.Load().listen.ClientCAs
	return OrGateway(transport.Security{DialTLS: config})
}

// CheckListen refuses to let a node with no credentials folder listen beyond loopback.
func CheckListen(listen, credentials string) error {
	host, _, err := net.SplitHostPort(listen)
	if err != nil {
		return fmt.Errorf("listen address: %w", err)
	}
	if credentials == "" && !isLoopback(host) {
		return fmt.Errorf("refusing to listen on %s without credentials, as anyone on the network could read and change the data: "+
			"give --credentials, or listen on 127.0.0.1", listen)
	}
	return nil
}

// OnLoopback reports whether only this machine can reach a HOST:PORT.
func OnLoopback(addr string) bool {
	host, _, _ := net.SplitHostPort(addr) // which is empty if addr is wrong
	return isLoopback(host)
}

// isLoopback asks no resolver, whose answer someone else may control.
func isLoopback(host string) bool {
	ip, err := netip.ParseAddr(host)
	return err == nil && ip.IsLoopback() || strings.EqualFold(host, "localhost")
}

// descend lets the folder that Create filled stand for the node's folder in it.
func descend(dir string) string {
	if !exists(dir, authorityFile) && exists(dir, NodeFolder) {
		return filepath.Join(dir, NodeFolder)
	}
	return dir
}

func exists(dir, name string) bool {
	_, err := os.Stat(filepath.Join(dir, name))
	return !errors.Is(err, fs.ErrNotExist)
}

// loadTLS returns the configuration for dialling a node, with a server's certificate unless that is nil.
func loadTLS(dir string, as *server) (*tls.Config, error) {
	authorities, err := loadAuthorities(dir)
	if err != nil {
		return nil, err
	}
	config := &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		RootCAs:                     x509.NewCertPool(),
		ServerName:                  NodeName,
		DynamicRecordSizingDisabled: true,
	}
	for _, authority := range authorities {
		config.RootCAs.AddCert(authority)
	}
	if as == nil {
		return config, nil
	}
	pair, err := tls.LoadX509KeyPair(filepath.Join(dir, as.certificateFile()), filepath.Join(dir, as.keyFile()))
	if err != nil {
		return nil, fmt.Errorf("reading the %s's certificate in %s: %w", as.folder, dir, err)
	}
	// Better to fail at the start than in every handshake.
	for _, usage := range as.usages {
		options := x509.VerifyOptions{Roots: config.RootCAs, DNSName: as.name, KeyUsages: []x509.ExtKeyUsage{usage}}
		if _, err := pair.Leaf.Verify(options); err != nil {
			return nil, fmt.Errorf("the %s's certificate in %s is not usable: %w", as.folder, dir, err)
		}
	}
	config.Certificates = []tls.Certificate{pair}
	return config, nil
}

// loadAuthorities refuses a file in which any certificate is damaged, where x509 would pass over it.
func loadAuthorities(dir string) (authorities []*x509.Certificate, err error) {
	path := filepath.Join(dir, authorityFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("reading credentials: %w", err)
	}
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if authority, err := x509.ParseCertificate(block.Bytes); err == nil {
			authorities = append(authorities, authority)
		}
	}
	if len(authorities) == 0 || len(authorities) < bytes.Count(text, []byte("-----BEGIN CERT")) {
		return nil, fmt.Errorf("%s holds no certificate, or a damaged one", path)
	}
	return authorities, nil
}
