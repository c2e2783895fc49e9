package transport

import (
	"cmp"
	"context"
	"net/http"
)

const (
	// httpBufferBytes is the size of net/http's own buffer, which may hold earlier output.
	httpBufferBytes = 4 << 10
	// largeWriteBytes is more than is worth copying.
	largeWriteBytes = 32 << 10
)

// gatherer sends each piece of an HTTP answer in one system call. Left alone, net/http sends
// the piece's first 4 KB apart, and TLS each 16 KB, and every such packet may wake the reader.
type gatherer struct {
	http.ResponseWriter
	request *http.Request
	closing context.Context
}

func (g *gatherer) Write(p []byte) (int, error) {
	if len(p) <= httpBufferBytes/2 {
		return g.ResponseWriter.Write(p)
	}
	sock := socketOf(g.request.Context())
	// TLS cannot see this write, so on closing it would wait behind a stalled reader to say goodbye.
	defer context.AfterFunc(g.closing, func() { _ = sock.Close() })()
	room := httpBufferBytes
	if g.request.TLS != nil || len(p) <= largeWriteBytes {
		room += len(p) + len(p)/32
	}
	sock.hold(room)
	n, err := g.ResponseWriter.Write(p)
	if err = cmp.Or(err, http.NewResponseController(g.ResponseWriter).Flush(), sock.flush()); err != nil {
		// net/http may take the bytes for sent, and must not go on to end the answer as a whole one.
		_ = sock.Close()
		return 0, err
	}
	return n, nil
}

func (g *gatherer) Unwrap() http.ResponseWriter { return g.ResponseWriter }
