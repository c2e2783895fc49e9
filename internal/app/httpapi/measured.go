package httpapi

import (
	"bytes"
	"context"
	"errors"
	"strconv"
)

// maxMeasuredBytes holds a feeder's hour or a meter's 90 days.
const maxMeasuredBytes = 64 << 20

var errNeedsHTTP11 = errors.New("over HTTP/1.0, a CSV or Arrow answer may be at most 64 MiB, since a longer one that was cut short would look whole; " +
	"use HTTP/1.1 (in nginx, `proxy_http_version 1.1;`), or ask for less or for JSON")

// measuredBody keeps a whole answer, so that it can be sent with its length. HTTP/1.0 has no other way to show
// that a body was cut: it ends one by closing the connection, which is also what a dying node does.
type measuredBody struct {
	lease  *lease
	pieces [][]byte
	size   int
	// err stays, so that no later piece can follow a dropped one.
	err error
}

func (m *measuredBody) Write(p []byte) (int, error) {
	if m.err == nil && m.size+len(p) > maxMeasuredBytes {
		m.err = errNeedsHTTP11
	}
	if m.err == nil {
		m.err = m.lease.grow(len(p))
	}
	if m.err != nil {
		return 0, m.err
	}
	m.pieces, m.size = append(m.pieces, bytes.Clone(p)), m.size+len(p)
	return len(p), nil
}

func (m *measuredBody) sendTo(ctx context.Context, out *answer) error {
	if m.err != nil {
		return m.err
	}
	out.w.Header().Set("Content-Length", strconv.Itoa(m.size))
	for _, piece := range m.pieces {
		if err := ctx.Err(); err != nil {
			return err
		}
		if _, err := out.send(piece); err != nil {
			return err
		}
	}
	return nil
}
