package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"meterline/internal/base/format"
)

const (
	callsPath    = "/wire/calls"
	messagesPath = "/wire/messages"
	clockHeader  = "Meterline-Clock"

	// connectTimeout covers two SYNs, a second apart. Dialling afresh then beats TCP's doubling waits.
	connectTimeout    = 2 * time.Second
	handshakeTimeout  = 5 * time.Second
	maxHandshakeBytes = 16 << 10
	// probeIdleAfter keeps a link awake on networks that are slow to wake one after half a minute.
	probeIdleAfter = 25 * time.Second
)

var errIncompatible = errors.New("incompatible server")

// ErrOtherRelease marks a node that has no version in common with this side.
var ErrOtherRelease = fmt.Errorf("%w", errIncompatible)

// ErrGateway marks an address that is a gateway's, where a node's is needed.
var ErrGateway = fmt.Errorf("%w", errIncompatible)

// GatewayName is in every gateway's certificate in place of the nodes' name, so that no node or Go client takes a gateway for a node.
const GatewayName = "gateway.meterline.internal"

const notANode = "this is a gateway, which serves no Go client, command or peer; give the address of a node"

func upgradeHeader(self identity, offered format.Span) http.Header {
	header := http.Header{"Connection": {"Upgrade"}, "Upgrade": {protocols(offered)}}
	self.addTo(header)
	return header
}

// acceptUpgrade takes the connection over from net/http.
func acceptUpgrade(w http.ResponseWriter, self identity, offered format.Span, address string) (*wire, error) {
	// A client sends nothing more until it has the answer, so the buffers are empty.
	conn, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return nil, err
	}
	conn = asWebConn(conn).Conn
	header := upgradeHeader(self, offered)
	header.Set(clockHeader, strconv.FormatInt(int64(now()), 10))
	header.Set(addressHeader, address)
	var fields strings.Builder
	_ = header.Write(&fields) // a Builder never fails
	if _, err = io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\n"+fields.String()+"\r\n"); err != nil {
		_ = socketUnder(conn).Close()
		return nil, err
	}
	return newWire(conn), nil
}

// welcome is what a server says of itself when it accepts an upgrade.
type welcome struct {
	clock remoteClock
	// era is how long the server is known to be kin.
	era context.Context
	// address is the one that the server goes by. A node of 0.6.0 gives none.
	address string
}

// dial connects to addr and upgrades the connection for the given path.
func (s Security) dial(ctx context.Context, addr, path string) (*wire, welcome, error) {
	dialer := net.Dialer{Timeout: connectTimeout, KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: probeIdleAfter, Interval: time.Second}}
	connect := dialer.DialContext
	if s.Connect != nil {
		connect = s.Connect
	}
	tcp, err := connect(ctx, "tcp", addr)
	if err != nil {
		return nil, welcome{}, err
	}
	defer context.AfterFunc(ctx, func() { _ = tcp.Close() })()

	s = s.inForce()
	sock := newSocket(tcp)
	if path == messagesPath {
		sock.giveUpAfter(peerSilence)
	} else {
		sock.giveUpAfter(callSilence)
	}
	w := newWire(s.secure(sock, addr, path))
	_ = w.SetDeadline(time.Now().Add(handshakeTimeout))
	server, err := s.requestUpgrade(w, addr, path)
	if err != nil {
		_ = w.Close()
		return nil, welcome{}, explainTLS(err)
	}
	var moved atomic.Bool
	w.outdated = func() bool { return server.era.Err() != nil || moved.Load() }
	if server.address != "" && server.address != addr {
		s.followName(ctx, w, addr, func() {
			// Calls that have been sent are left to end. Messages may be lost at any time.
			if moved.Store(true); path == messagesPath {
				_ = sock.Close()
			}
		})
	}
	_ = w.SetDeadline(time.Time{})
	return w, server, nil
}

// Probe shakes hands with the node at addr, and does no more.
func (s Security) Probe(ctx context.Context, addr string) error {
	conn, _, err := s.dial(ctx, addr, callsPath)
	if err == nil {
		_ = conn.Close()
	}
	return err
}

func (s Security) secure(conn net.Conn, addr, path string) net.Conn {
	if s.DialTLS == nil {
		return conn
	}
	config := s.DialTLS.Clone()
	config.NextProtos = nil // HTTP/2 has no Upgrade
	if path == messagesPath {
		config.NextProtos = []string{"http/1.1", peerProtocol}
	}
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(addr)
	}
	return tls.Client(conn, config)
}

func (s Security) requestUpgrade(conn net.Conn, addr, path string) (welcome, error) {
	offered := s.Member.offer(path)
	request := &http.Request{
		Method: http.MethodGet,
		URL:    &url.URL{Host: addr, Path: path},
		Header: upgradeHeader(s.Member.identity(), offered),
	}
	if s.Token != "" {
		request.Header.Set("Authorization", "Bearer "+s.Token)
	}
	if secure, ok := conn.(*tls.Conn); ok {
		// Request.Write would hide the type of the error.
		if err := secure.Handshake(); err != nil {
			return welcome{}, unexpectedEOF(err)
		}
	}
	if err := request.Write(conn); err != nil {
		return welcome{}, err
	}
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, maxHandshakeBytes)), request)
	if err != nil {
		return welcome{}, unexpectedEOF(err)
	}
	defer response.Body.Close()
	era, err := s.Member.recognize(identityIn(response.Header))
	if err != nil {
		return welcome{}, fmt.Errorf("%w: %w", ErrForeign, err)
	}
	if response.StatusCode != http.StatusSwitchingProtocols {
		return welcome{}, readRefusal(response)
	}
	// Peers' messages must pass, since it is by them that a node catches up.
	if path == callsPath && s.Member.isAheadOf(identityIn(response.Header)) {
		return welcome{}, ErrBehind
	}
	stamp, err := strconv.ParseInt(response.Header.Get(clockHeader), 10, 64)
	theirs := offerIn(response.Header)
	if err != nil || !theirs.Overlaps(offered) {
		return welcome{}, fmt.Errorf("%w: it does not speak %s", errIncompatible, protocols(offered))
	}
	if path == callsPath {
		if err := s.Member.follow(identityIn(response.Header), theirs.Earliest); err != nil {
			return welcome{}, err
		}
	}
	return welcome{newRemoteClock(time.Duration(stamp), now()), era, response.Header.Get(addressHeader)}, nil
}

func readRefusal(response *http.Response) error {
	body, _ := io.ReadAll(response.Body) // whatever arrived helps
	var refused refusal
	if json.Unmarshal(body, &refused) != nil || refused.Message == "" {
		// net/http's answer to plain text on a TLS port.
		if strings.Contains(string(body), "HTTPS server") {
			return fmt.Errorf("%w: the node uses TLS, so credentials are needed", ErrDenied)
		}
		return fmt.Errorf("%w: not a Meterline node, as it answered %q", errIncompatible, response.Status)
	}
	switch response.StatusCode {
	case http.StatusUnauthorized, http.StatusForbidden:
		return fmt.Errorf("%w: %s", ErrDenied, refused.Message)
	case http.StatusMisdirectedRequest:
		return fmt.Errorf("%w: %s", ErrForeign, refused.Message)
	case http.StatusNotFound:
		return fmt.Errorf("%w: %s", ErrGateway, refused.Message)
	case http.StatusUpgradeRequired:
		return fmt.Errorf("%w: %s", ErrOtherRelease, refused.Message)
	case http.StatusServiceUnavailable:
		return fmt.Errorf("%w: %s", ErrOverloaded, refused.Message)
	}
	return fmt.Errorf("%w: %s", errIncompatible, refused.Message)
}

// explainTLS marks the failures that trying again will not cure.
func explainTLS(err error) error {
	if wrong, ok := errors.AsType[x509.HostnameError](err); ok && slices.Contains(wrong.Certificate.DNSNames, GatewayName) {
		return fmt.Errorf("%w: %s", ErrDenied, notANode)
	}
	if _, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return fmt.Errorf("%w: the node's certificate is not trusted: %w", ErrDenied, err)
	}
	if _, ok := errors.AsType[tls.RecordHeaderError](err); ok {
		return fmt.Errorf("%w: credentials were given, but the node does not use TLS", ErrDenied)
	}
	if op, ok := errors.AsType[*net.OpError](err); ok && op.Op == "remote error" {
		return fmt.Errorf("%w: the node refused the TLS handshake: %w", ErrDenied, err)
	}
	return err
}
