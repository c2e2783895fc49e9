package httpapi

import (
	"compress/gzip"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
)

func TestTextIsZippedOnlyIfAskedAndLong(t *testing.T) {
	for _, c := range []struct {
		format, accepted string
		runs             int
		zipped           bool
	}{
		{"csv", "gzip", 100, true}, {"json", "br, GZIP;q=0.5", 100, true}, {"json&partial=true", "gzip", 1, true},
		{"csv", "gzip; q=0", 100, false}, {"csv", "", 1, false}, {"csv", "identity", 100, false}, {"csv", "gzip", 0, false}, {"arrow", "gzip", 100, false},
	} {
		g := newGateway(t, defaultLimits, answering(c.runs, nil))
		get := func(accepted string) *httptest.ResponseRecorder {
			request, recorder := httptest.NewRequest(http.MethodGet, "http://localhost/v1/points?meter=1&format="+c.format, nil), httptest.NewRecorder()
			request.Header.Set("Accept-Encoding", accepted)
			g.ServeHTTP(recorder, request)
			return recorder
		}
		got, want := get(c.accepted), get("").Body.String()
		if zipped := got.Header().Get("Content-Encoding") == "gzip"; zipped != c.zipped {
			t.Fatalf("%+v: the headers are %v", c, got.Header())
		}
		if length := got.Header().Get("Content-Length"); (length == strconv.Itoa(got.Body.Len())) != (c.runs <= 1) {
			t.Errorf("%+v: %d bytes have the length %q", c, got.Body.Len(), length)
		}
		var body io.Reader = got.Body
		if size := got.Body.Len(); c.zipped {
			var err error
			if body, err = gzip.NewReader(body); err != nil || size > len(want)/5 {
				t.Fatalf("%+v: %d bytes in place of %d: %v", c, size, len(want), err)
			}
		}
		if text, err := io.ReadAll(body); err != nil || string(text) != want {
			t.Errorf("%+v: %d bytes came back as %d, or as others: %v", c, len(want), len(text), err)
		}
	}
}
