package auth

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"meterline/internal/wire/transport"
)

// Of the folders that Create makes, these are for every node and every gateway.
// The others are named after a right, and are for clients.
const (
	NodeFolder    = "node"
	GatewayFolder = "gateway"
)

// Files in a credentials folder.
const (
	authorityFile = "ca.crt"
	digestsFile   = "tokens.sha256"
	tokenFile     = "token"
)

// NodeName is in every node's certificate. Checking it, and not the address,
// lets one certificate serve on any machine.
const NodeName = "node.meterline.internal"

// server is a kind of process that has a certificate.
type server struct {
	folder, name string
	usages       []x509.ExtKeyUsage
}

var (
	nodeServer = &server{NodeFolder, NodeName, []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}}
	// A gateway calls nodes with a token, as any client does.
	gatewayServer = &server{GatewayFolder, transport.GatewayName, []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}}
)

func (s *server) certificateFile() string { return s.folder + ".crt" }
func (s *server) keyFile() string         { return s.folder + ".key" }

const (
	lifetime = 20 * 365 * 24 * time.Hour
	// backdating admits machines whose clocks are behind.
	backdating = 30 * 24 * time.Hour
)

var hostPattern = regexp.MustCompile(`^(\*\.)?[A-Za-z0-9_-]+(\.[A-Za-z0-9_-]+)*$`)

// Create makes a cluster's credentials in dir, which must be new or empty:
// NodeFolder, GatewayFolder, and the folders read, write and admin. Hosts are the names and
// IP addresses by which other programs, such as curl, will reach the nodes and gateways.
func Create(dir string, hosts ...string) error {
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if len(entries) > 0 {
		return fmt.Errorf("%s is not empty, and credentials are never overwritten: choose a new folder", dir)
	}
	folders, authority, err := newServerFiles(hosts)
	if err != nil {
		return err
	}
	var digests []byte
	for _, right := range tokenRights {
		token := "mtl_" + rand.Text()
		digests = fmt.Appendf(digests, "%s %x\n", right, digestOf(token))
		if folders[right.String()] == nil {
			folders[right.String()] = files{}
		}
		folders[right.String()][tokenFile] = []byte(token + "\n")
	}
	folders[NodeFolder][digestsFile], folders[GatewayFolder][digestsFile] = digests, digests
	for _, name := range slices.Sorted(maps.Keys(folders)) {
		folders[name][authorityFile] = authority
		if err := writeFolder(filepath.Join(dir, name), folders[name]); err != nil {
			return err
		}
	}
	return nil
}

type files map[string][]byte

// newServerFiles signs the servers' certificates with a new authority, and forgets the
// authority's key: a browser that trusts it can then be fooled about no other name.
func newServerFiles(hosts []string) (folders map[string]files, authorityPEM []byte, err error) {
	authority := newTemplate("Meterline cluster " + rand.Text()[:8])
	authority.KeyUsage = x509.KeyUsageCertSign
	authority.IsCA, authority.MaxPathLenZero = true, true
	authority.SubjectKeyId = []byte(rand.Text()) // the others must repeat it for strict verifiers
	authorityKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	folders = map[string]files{}
	for _, s := range []*server{nodeServer, gatewayServer} {
		template, err1 := s.template(hosts)
		key, err2 := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		if err := errors.Join(err1, err2); err != nil {
			return nil, nil, err
		}
		certificateDER, err1 := x509.CreateCertificate(rand.Reader, template, authority, key.Public(), authorityKey)
		keyDER, err2 := x509.MarshalPKCS8PrivateKey(key)
		if err := errors.Join(err1, err2); err != nil {
			return nil, nil, err
		}
		folders[s.folder] = files{s.certificateFile(): asPEM("CERTIFICATE", certificateDER), s.keyFile(): asPEM("PRIVATE KEY", keyDER)}
	}
	authorityDER, err := x509.CreateCertificate(rand.Reader, authority, authority, authorityKey.Public(), authorityKey)
	return folders, asPEM("CERTIFICATE", authorityDER), err
}

func asPEM(kind string, der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der})
}

func (s *server) template(hosts []string) (*x509.Certificate, error) {
	template := newTemplate(s.name)
	template.KeyUsage, template.ExtKeyUsage, template.DNSNames = x509.KeyUsageDigitalSignature, s.usages, []string{s.name}
	for _, host := range append([]string{"localhost", "127.0.0.1", "::1"}, hosts...) {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else if !hostPattern.MatchString(host) {
			return nil, fmt.Errorf("%q is not a host name or an IP address; give it without a scheme or port", host)
		} else if (&x509.Certificate{DNSNames: []string{host}}).VerifyHostname(NodeName) != nil { // that one is the nodes' alone
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return template, nil
}

func newTemplate(name string) *x509.Certificate {
	return &x509.Certificate{
		Subject:               pkix.Name{CommonName: name},
		NotBefore:             time.Now().Add(-backdating),
		NotAfter:              time.Now().Add(lifetime),
		BasicConstraintsValid: true,
	}
}

func writeFolder(dir string, files files) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(files)) {
		file, err := os.OpenFile(filepath.Join(dir, name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return err
		}
		_, err = file.Write(files[name])
		if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	return nil
}
