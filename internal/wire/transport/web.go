package transport

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
)

// ErrNotFound is the error of a request that a node has answered with 404.
var ErrNotFound = errors.New("not found")

// Request makes one HTTP request of a node or a gateway, and decodes its JSON answer if it has one.
func (s Security) Request(ctx context.Context, method, addr, path string, answer any) error {
	body, err := s.Send(ctx, method, addr, path, nil)
	if err != nil {
		return err
	}
	defer body.Close()
	if answer == nil {
		return nil
	}
	return json.NewDecoder(body).Decode(answer)
}

// Send is Request with a body each way. The caller closes the answer's.
func (s Security) Send(ctx context.Context, method, addr, path string, body io.Reader) (io.ReadCloser, error) {
	scheme := "http://"
	if s.DialTLS != nil {
		scheme = "https://"
	}
	request, err := http.NewRequestWithContext(ctx, method, scheme+addr+path, body)
	if err != nil {
		return nil, err
	}
	if s.Member.identity().addTo(request.Header); s.Token != "" {
		request.Header.Set("Authorization", "Bearer "+s.Token)
	}
	response, err := (&http.Transport{TLSClientConfig: s.DialTLS, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return nil, &url.Error{Op: method, URL: addr, Err: explainTLS(err)}
	}
	if response.StatusCode == http.StatusOK || response.StatusCode == http.StatusNoContent {
		return response.Body, nil
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusNotFound {
		return nil, fmt.Errorf("%s: %w", addr, ErrNotFound)
	}
	return nil, fmt.Errorf("%s: %w", addr, readRefusal(response))
}

// Security returns what the pool dials with.
func (p *Pool) Security() Security { return p.security }
