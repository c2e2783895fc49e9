package target

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"meterline/client"
	"meterline/internal/base/decimal"
	"meterline/internal/lab/bench/workload"
)

// HTTP sends requests to a store's nodes in turn. As a Writer it sends line protocol.
type HTTP struct {
	// gzip asks for zipped answers.
	gzip          bool
	addrs         []string
	scheme, token string
	client        *http.Client
	turn          atomic.Uint64
}

// NewHTTP makes a client. The token and the TLS config are optional.
func NewHTTP(addrs []string, token string, config *tls.Config) *HTTP {
	h := &HTTP{addrs: addrs, scheme: "http://", token: token}
	if config != nil {
		h.scheme = "https://"
	}
	// Compression would be timed as the store's own work.
	h.client = &http.Client{Transport: &http.Transport{
		TLSClientConfig: config, DisableCompression: true,
		MaxIdleConnsPerHost: 256, IdleConnTimeout: 30 * time.Second, ReadBufferSize: 64 << 10,
	}}
	return h
}

// LimitConnections makes requests wait while so many are open, or being opened.
func (h *HTTP) LimitConnections(total int) {
	h.client.Transport.(*http.Transport).MaxConnsPerHost = total / len(h.addrs)
}

// OnConnect has each new connection reported.
func (h *HTTP) OnConnect(opened func()) {
	h.client.Transport.(*http.Transport).DialContext = func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, addr)
		if err == nil {
			opened()
		}
		return conn, err
	}
}

// Reconnect gives each request a new connection, from the given address.
func (h *HTTP) Reconnect(from net.IP) {
	t := h.client.Transport.(*http.Transport)
	t.DisableKeepAlives, t.DialContext = true, (&net.Dialer{LocalAddr: &net.TCPAddr{IP: from}}).DialContext
}

// Close drops idle connections.
func (h *HTTP) Close() { h.client.CloseIdleConnections() }

// Get returns the body of one node's successful answer.
func (h *HTTP) Get(ctx context.Context, addr, path string) (io.ReadCloser, error) {
	return h.send(ctx, addr, path, nil)
}

// GetJSON decodes any node's successful answer.
func (h *HTTP) GetJSON(ctx context.Context, path string, into any) error {
	return h.read(ctx, path, func(body io.Reader) error { return json.NewDecoder(body).Decode(into) })
}

// sendToAny passes over nodes that take no connection, as a load balancer would.
func (h *HTTP) sendToAny(ctx context.Context, path string, body []byte) (answer io.ReadCloser, err error) {
	first := h.turn.Add(1)
	for i := range uint64(len(h.addrs)) {
		answer, err = h.send(ctx, h.addrs[(first+i)%uint64(len(h.addrs))], path, body)
		if failed, ok := errors.AsType[*net.OpError](err); !ok || failed.Op != "dial" {
			break
		}
	}
	return answer, err
}

func (h *HTTP) send(ctx context.Context, addr, path string, body []byte) (io.ReadCloser, error) {
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(ctx, method, h.scheme+addr+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if h.token != "" {
		request.Header.Set("Authorization", "Token "+h.token)
	}
	if h.gzip {
		request.Header.Set("Accept-Encoding", "gzip")
	}
	response, err := h.client.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK && response.StatusCode != http.StatusNoContent {
		defer response.Body.Close()
		message, _ := io.ReadAll(io.LimitReader(response.Body, 512))
		err := fmt.Errorf("%s answered %s: %s", addr, response.Status, bytes.TrimSpace(message))
		switch response.StatusCode {
		case http.StatusUnauthorized, http.StatusForbidden:
			err = fmt.Errorf("%w: %w", client.ErrDenied, err)
		case http.StatusServiceUnavailable:
			err = fmt.Errorf("%w: %w", ErrTryAgain, err)
		}
		return nil, err
	}
	return response.Body, nil
}

// NewBatch implements Writer.
func (h *HTTP) NewBatch() Batch { return &lineBatch{http: h, body: []byte{}} }

type lineBatch struct {
	http         *HTTP
	prefix, body []byte
	// lent means that a failed request may still be reading body.
	lent bool
}

func (b *lineBatch) Add(series workload.Series, times []int64, values []float64) {
	measurement, field, _ := strings.Cut(series.Channel.String(), ".")
	p := append(b.prefix[:0], measurement...)
	if series.Feeder != workload.NoFeeder {
		p = strconv.AppendUint(append(p, ",feeder="...), uint64(series.Feeder), 10)
	}
	p = strconv.AppendUint(append(p, ",meter="...), uint64(series.Meter), 10)
	b.prefix = append(append(append(p, ' '), field...), '=')
	for i, nanos := range times {
		b.body = append(decimal.Append(append(b.body, b.prefix...), values[i]), ' ')
		b.body = append(strconv.AppendInt(b.body, nanos/int64(time.Millisecond), 10), '\n')
	}
}

func (b *lineBatch) Send(ctx context.Context) error {
	answer, err := b.http.sendToAny(ctx, "/api/v2/write?precision=ms", b.body)
	if err != nil {
		b.lent = true
		return err
	}
	return answer.Close()
}

func (b *lineBatch) Reset() {
	if b.body = b.body[:0]; b.lent {
		b.body, b.lent = []byte{}, false
	}
}
