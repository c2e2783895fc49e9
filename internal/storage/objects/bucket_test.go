package objects

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
)

const contents = "the whole object"

// bucketWith lists the object "kept". Its first request for an object gets an odd reply, and later ones are served.
func bucketWith(t *testing.T, odd http.HandlerFunc) Store {
	var asked atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Last-Modified", "Thu, 01 Jan 2026 00:00:00 GMT")
		switch query := r.URL.Query(); {
		case query.Has("list-type") && strings.HasPrefix("kept", query.Get("prefix")):
			_, _ = fmt.Fprintf(w, "<ListBucketResult><Contents><Key>kept</Key><Size>%d</Size></Contents></ListBucketResult>", len(contents))
		case query.Has("list-type"):
			_, _ = io.WriteString(w, "<ListBucketResult></ListBucketResult>")
		case !asked.Swap(true):
			odd(w, r)
		default:
			_, _ = io.WriteString(w, contents)
		}
	}))
	t.Cleanup(server.Close)
	store, err := openBucket("bucket", S3{Endpoint: server.URL, AccessKey: "key", SecretKey: "secret"})
	if err != nil {
		t.Fatal(err)
	}
	return store
}

func TestOddRepliesAreNotTakenForDamage(t *testing.T) {
	bare404 := func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNotFound) }
	chunked := func(body string) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) {
			_ = http.NewResponseController(w).Flush()
			_, _ = io.WriteString(w, body)
		}
	}
	for name, odd := range map[string]http.HandlerFunc{"no length": chunked(contents), "cut short": chunked(contents[:5]), "a bare 404": bare404} {
		if data, err := bucketWith(t, odd).Get(t.Context(), "kept", 100); err != nil || string(data) != contents {
			t.Errorf("%s: got %q, %v", name, data, err)
		}
	}
	if _, err := bucketWith(t, bare404).Get(t.Context(), "gone", 100); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("getting what is gone: %v", err)
	}
	if err := bucketWith(t, bare404).Remove(t.Context(), "gone"); err != nil {
		t.Errorf("removing what is gone: %v", err)
	}
	if bucketWith(t, bare404).Remove(t.Context(), "kept") == nil {
		t.Error("an object that is still listed passed for removed")
	}
}
