package transport

import (
	"bytes"
	"io"
	"net/http"
	"testing"
	"time"
)

// get asks a new node, which answers with serve.
func get(t *testing.T, security Security, serve http.HandlerFunc) (*node, io.Reader) {
	n := startNode(t, ServerConfig{Security: security, HTTP: serve})
	scheme := "http://"
	if security.DialTLS != nil {
		scheme = "https://"
	}
	response, err := (&http.Transport{TLSClientConfig: security.DialTLS.Clone()}).RoundTrip(newGet(t, scheme+n.addr))
	must(t, err)
	t.Cleanup(func() { response.Body.Close() })
	return n, response.Body
}

func newGet(t *testing.T, url string) *http.Request {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	must(t, err)
	return request
}

func TestGatheredAnswerArrivesInOrder(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, security Security) {
		sizes, total := []int{300 << 10, 1, largeWriteBytes, largeWriteBytes + 1, 3000, 3000, 40 << 10, 1 << 20, 7}, 0
		for _, size := range sizes {
			total += size
		}
		_, body := get(t, security, func(w http.ResponseWriter, _ *http.Request) {
			rest := noise()
			for _, size := range sizes {
				_, _ = w.Write(rest[:size])
				rest = rest[size:]
			}
		})
		if got, err := io.ReadAll(body); err != nil || !bytes.Equal(got, noise()[:total]) {
			t.Errorf("got %d of %d bytes, or other ones, and %v", len(got), total, err)
		}
	})
}

// writeUntilFailure gives each piece the stated time.
func writeUntilFailure(w http.ResponseWriter, each time.Duration) {
	for err := error(nil); err == nil; {
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(each))
		_, err = w.Write(noise()[:256<<10])
	}
}

func TestAnswerThatLostAPieceNeverLooksWhole(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, security Security) {
		failed := make(chan struct{})
		_, body := get(t, security, func(w http.ResponseWriter, _ *http.Request) {
			// The answer begins with no deadline, so that on a slow machine too it is a later piece that is lost.
			_, _ = w.Write(noise()[:8<<10])
			writeUntilFailure(w, 300*time.Millisecond)
			_ = http.NewResponseController(w).SetWriteDeadline(time.Time{})
			close(failed)
		})
		receive(t, failed)
		ended := make(chan error, 1)
		go func() {
			_, err := io.Copy(io.Discard, body)
			ended <- err
		}()
		if receive(t, ended) == nil {
			t.Error("the reader saw no error")
		}
	})
}

//stage:deadlines
func TestClosingDoesNotWaitForAStalledReader(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, security Security) {
		n, _ := get(t, security, func(w http.ResponseWriter, _ *http.Request) { writeUntilFailure(w, time.Hour) })
		time.Sleep(500 * time.Millisecond) // for the kernel's buffers to fill
		began := time.Now()
		// TLS would give its goodbye 5 s.
		if n.stop(); time.Since(began) >= 5*time.Second {
			t.Errorf("closing took %v", time.Since(began))
		}
	})
}
