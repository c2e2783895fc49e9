package auth

import (
	"crypto/tls"
	"net"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"meterline/internal/wire/protocol"
	"meterline/internal/wire/transport"
)

func TestAGatewayCannotSpeakAsAPeer(t *testing.T) {
	dir := create(t, NodeName, "*.meterline.internal")
	addr, messages := startNode(t, dir)
	security, guard, err := ForGateway(dir)
	must(t, err)
	for method, allowed := range map[uint8]bool{
		protocol.MethodScan: true, protocol.MethodWrite: true, protocol.MethodDelete: true, protocol.MethodRestore: true,
		protocol.MethodCopy: false, protocol.MethodInit: false, protocol.MethodLeave: false, protocol.MethodForget: false, protocol.MethodUpgrade: false,
		protocol.MethodShutdown: false,
	} {
		if err := call(t, security, addr, method); allowed && err != nil || !allowed && !denied(err) {
			t.Errorf("method %d: %v", method, err)
		}
	}

	showing := security
	showing.DialTLS = security.DialTLS.Clone()
	showing.DialTLS.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return guard.current.Load().certificate(), nil
	}
	for _, as := range []transport.Security{security, showing} {
		mesh := transport.NewMesh(as, nil)
		defer mesh.Close()
		mesh.Send(addr, transport.LaneControl, []byte("gateway"))
		for mesh.Dropped() == 0 && len(messages) == 0 {
			time.Sleep(time.Millisecond)
		}
	}
	if len(messages) > 0 {
		t.Error("a gateway's message arrived")
	}
}

func TestAGatewayDoesNotPassForANode(t *testing.T) {
	dir := create(t, NodeName, "*.meterline.internal")
	security, guard, err := ForGateway(filepath.Join(dir, GatewayFolder))
	must(t, err)
	server := transport.NewServer(transport.ServerConfig{Security: security, HTTP: guard.Require(Read, noContent)})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	request := func(as transport.Security) error {
		return as.Request(t.Context(), http.MethodGet, listener.Addr().String(), "/", nil)
	}

	node, _, err := ForNode(dir)
	must(t, err)
	reader := client(t, filepath.Join(dir, "read"), "", nil)
	stranger := client(t, filepath.Join(create(t), "read"), reader.Token, nil)
	for name, as := range map[string]transport.Security{"a node": node, "a client": reader, "a stranger": OrGateway(stranger)} {
		if request(as) == nil {
			t.Errorf("%s takes its certificate", name)
		}
	}
	must(t, request(OrGateway(reader)))
}
