package httpapi

import (
	"bufio"
	"io"
	"net/http"
	"strings"
	"testing"

	"meterline/client"
)

func TestAnswersOverHTTP10HaveTheirLengthOrAreRefused(t *testing.T) {
	gap := &client.PartialError{Missing: []client.Gap{{From: "a", To: "b", Reason: "no majority"}}}
	for _, c := range []struct {
		query  string
		script func(*API)
		status int
		says   string
	}{
		{"format=csv", answering(100, nil), 200, "feeder,"},
		{"format=arrow", answering(100, nil), 200, "feeder"},
		{"format=csv&partial=true", answering(100, gap), 206, "PARTIAL"},
		{"format=csv", answering(100, gap), 503, "unavailable"},
		{"format=csv", answering(1<<30, nil), 400, "proxy_http_version 1.1"},
		{"format=arrow", answering(1<<30, nil), 400, "proxy_http_version 1.1"},
	} {
		conn := newGateway(t, defaultLimits, c.script).stall("GET /v1/points?meter=1&" + c.query + " HTTP/1.0\r\nHost: localhost\r\n\r\n")
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil {
			t.Fatal(err)
		}
		body, err := io.ReadAll(response.Body)
		response.Body.Close()
		if err != nil || response.StatusCode != c.status || !strings.Contains(string(body), c.says) || c.status < 400 && response.ContentLength != int64(len(body)) {
			t.Errorf("%s: %s, %d of %d bytes, %v: %.200q", c.query, response.Status, len(body), response.ContentLength, err, body)
		}
	}
}
