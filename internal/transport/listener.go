package transport

import (
	"context"
	"log"
	"log/slog"
	"net"
	"strings"
	"sync"
)

// countingListener keeps the server's count of connections, and enforces its hard limit.
type countingListener struct {
	net.Listener
	server *Server
}

func (l countingListener) Accept() (net.Conn, error) {
	open := &l.server.connections
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		sock := &socket{Conn: conn, onClose: sync.OnceFunc(func() { open.Add(-1) })}
		if open.Add(1) <= 2*int64(l.server.config.MaxConnections) {
			return sock, nil
		}
		_ = sock.Close()
	}
}

// httpLog passes on what net/http logs. Any port scan fails handshakes, so those are only debug lines.
type httpLog struct{ logger *slog.Logger }

func newHTTPLog(logger *slog.Logger) *log.Logger { return log.New(httpLog{logger}, "", 0) }

func (l httpLog) Write(line []byte) (int, error) {
	text, level := strings.TrimSpace(string(line)), slog.LevelError
	if strings.Contains(text, "TLS handshake error") {
		level = slog.LevelDebug
	}
	l.logger.Log(context.Background(), level, text)
	return len(line), nil
}
