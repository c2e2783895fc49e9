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

// maxAnswerBytes keeps a gateway from using up the memory of a node that asks it.
const maxAnswerBytes = 16 << 20

// Request makes one HTTP request of a node or a gateway, and decodes its JSON answer if it has one.
func (s Security) Request(ctx context.Context, method, addr, path string, answer any) error {
	s = s.inForce()
	scheme := "http://"
	if s.DialTLS != nil {
		scheme = "https://"
	}
	request, err := http.NewRequestWithContext(ctx, method, scheme+addr+path, nil)
	if err != nil {
		return err
	}
	if s.Member.identity().addTo(request.Header); s.Token != "" {
		request.Header.Set("Authorization", "Bearer "+s.Token)
	}
	response, err := (&http.Transport{TLSClientConfig: s.DialTLS, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return &url.Error{Op: method, URL: addr, Err: explainTLS(err)}
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusNoContent:
		return nil
	case http.StatusOK:
		return json.NewDecoder(io.LimitReader(response.Body, maxAnswerBytes)).Decode(answer)
	case http.StatusNotFound:
		return fmt.Errorf("%s: %w", addr, ErrNotFound)
	}
	return fmt.Errorf("%s: %w", addr, readRefusal(response))
}
