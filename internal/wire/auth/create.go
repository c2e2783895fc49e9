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
)

// NodeFolder is the folder, among those that Create makes, that every node gets.
// The others are named after a right, and are for clients.
const NodeFolder = "node"

// Files in a credentials folder.
const (
	authorityFile   = "ca.crt"
	certificateFile = "node.crt"
	keyFile         = "node.key"
	digestsFile     = "tokens.sha256"
	tokenFile       = "token"
)

// NodeName is in every node's certificate. Checking it, and not the address,
// lets one certificate serve on any machine.
const NodeName = "node.meterline.internal"

const (
	lifetime = 20 * 365 * 24 * time.Hour
	// backdating admits machines whose clocks are behind.
	backdating = 30 * 24 * time.Hour
)

var hostPattern = regexp.MustCompile(`^(\*\.)?[A-Za-z0-9_-]+(\.[A-Za-z0-9_-]+)*$`)

// Create makes a cluster's credentials in dir, which must be new or empty:
// NodeFolder, and the folders read, write and admin. Hosts are the names and
// IP addresses by which other programs, such as curl, will reach the nodes.
func Create(dir string, hosts ...string) error {
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if len(entries) > 0 {
		return fmt.Errorf("%s is not empty, and credentials are never overwritten: choose a new folder", dir)
	}
	files, err := newNodeFiles(hosts)
	if err != nil {
		return err
	}
	for _, right := range tokenRights {
		token := "mtl_" + rand.Text()
		files[digestsFile] = fmt.Appendf(files[digestsFile], "%s %x\n", right, digestOf(token))
		client := map[string][]byte{authorityFile: files[authorityFile], tokenFile: []byte(token + "\n")}
		if err := writeFolder(filepath.Join(dir, right.String()), client); err != nil {
			return err
		}
	}
	return writeFolder(filepath.Join(dir, NodeFolder), files)
}

// newNodeFiles signs one certificate with a new authority, and forgets the
// authority's key: a browser that trusts it can then be fooled about no other name.
func newNodeFiles(hosts []string) (map[string][]byte, error) {
	node := newTemplate(NodeName)
	node.KeyUsage = x509.KeyUsageDigitalSignature
	node.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	for _, host := range append([]string{NodeName, "localhost", "127.0.0.1", "::1"}, hosts...) {
		if ip := net.ParseIP(host); ip != nil {
			node.IPAddresses = append(node.IPAddresses, ip)
		} else if hostPattern.MatchString(host) {
			node.DNSNames = append(node.DNSNames, host)
		} else {
			return nil, fmt.Errorf("%q is not a host name or an IP address; give it without a scheme or port", host)
		}
	}
	authority := newTemplate("Meterline cluster " + rand.Text()[:8])
	authority.KeyUsage = x509.KeyUsageCertSign
	authority.IsCA, authority.MaxPathLenZero = true, true
	authority.SubjectKeyId = []byte(rand.Text()) // the node's certificate must repeat it for strict verifiers

	authorityKey, err1 := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	nodeKey, err2 := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err := errors.Join(err1, err2); err != nil {
		return nil, err
	}
	authorityDER, err1 := x509.CreateCertificate(rand.Reader, authority, authority, authorityKey.Public(), authorityKey)
	nodeDER, err2 := x509.CreateCertificate(rand.Reader, node, authority, nodeKey.Public(), authorityKey)
	keyDER, err3 := x509.MarshalPKCS8PrivateKey(nodeKey)
	return map[string][]byte{
		authorityFile:   pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: authorityDER}),
		certificateFile: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: nodeDER}),
		keyFile:         pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}),
	}, errors.Join(err1, err2, err3)
}

func newTemplate(name string) *x509.Certificate {
	return &x509.Certificate{
		Subject:               pkix.Name{CommonName: name},
		NotBefore:             time.Now().Add(-backdating),
		NotAfter:              time.Now().Add(lifetime),
		BasicConstraintsValid: true,
	}
}

func writeFolder(dir string, files map[string][]byte) error {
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
