package objects

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

const contents = "the whole object"

func isContents(data []byte) error {
	if string(data) != contents {
		return errors.New("it differs")
	}
	return nil
}

// bucketWith lists the object "kept". Its first request for an object gets an odd reply, and later ones are served.
func bucketWith(t *testing.T, odd http.HandlerFunc) Store {
	var asked atomic.Bool
	return bucketAt(t, "bucket", 0, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Last-Modified", "Thu, 01 Jan 2026 00:00:00 GMT")
		switch query := r.URL.Query(); {
		case query.Has("list-type") && strings.HasPrefix("kept", query.Get("prefix")):
			_, _ = fmt.Fprintf(w, "<ListBucketResult><Name>bucket</Name><Contents><Key>kept</Key><Size>%d</Size></Contents></ListBucketResult>", len(contents))
		case query.Has("list-type"):
			_, _ = io.WriteString(w, "<ListBucketResult><Name>bucket</Name></ListBucketResult>")
		case !asked.Swap(true):
			odd(w, r)
		case path.Base(r.URL.Path) != "kept":
			w.WriteHeader(http.StatusNotFound)
		default:
			_, _ = io.WriteString(w, contents)
		}
	})
}

func bucketAt(t *testing.T, name string, patience time.Duration, serve http.HandlerFunc) Store {
	server := httptest.NewServer(serve)
	t.Cleanup(server.Close)
	store, err := openBucket(name, S3{Endpoint: server.URL, AccessKey: "key", SecretKey: "secret"}, patience)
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
		if data, err := bucketWith(t, odd).Get(t.Context(), "kept", 100, isContents); err != nil || string(data) != contents {
			t.Errorf("%s: got %q, %v", name, data, err)
		}
	}
	if _, err := bucketWith(t, bare404).Get(t.Context(), "gone", 100, isContents); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("getting what is gone: %v", err)
	}
	if err := bucketWith(t, bare404).Remove(t.Context(), "gone"); err != nil {
		t.Errorf("removing what is gone: %v", err)
	}
	if bucketWith(t, bare404).Remove(t.Context(), "kept") == nil {
		t.Error("an object that is still listed passed for removed")
	}
}

func failing(status int, code string, asked *atomic.Int64) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(status)
		_, _ = fmt.Fprintf(w, "<Error><Code>%s</Code><Message>%[1]s in request %d</Message></Error>", code, asked.Add(1))
	}
}

func TestARefusalIsBelievedTheSecondTime(t *testing.T) {
	for code, status := range map[string]int{"SignatureDoesNotMatch": 403, "NoSuchBucket": 404, "PermanentRedirect": 301, "XMinioStorageFull": 507, "QuotaExceeded": 403} {
		var asked atomic.Int64
		err := bucketAt(t, "bucket", time.Hour, failing(status, code, &asked)).Put(t.Context(), "new", []byte(contents))
		if asked.Load() != 2 || !NotStored(err) || Full(err) != (status == 507 || code == "QuotaExceeded") {
			t.Errorf("%s: %d requests gave %v", code, asked.Load(), err)
		}
	}
}

func TestAFailureIsRepeatedUntilThePatienceOrTheContextEnds(t *testing.T) {
	const brief = 400 * time.Millisecond
	for _, limits := range [][2]time.Duration{{brief, time.Hour}, {time.Hour, brief}} {
		began := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), limits[1])
		defer cancel()
		_, err := bucketAt(t, "bucket", limits[0], failing(429, "SlowDown", new(atomic.Int64))).List(ctx, "folder")
		if err == nil || time.Since(began) < brief {
			t.Errorf("after %s it gave %v", time.Since(began), err)
		}
	}
}

func TestAnObjectMayYetArriveIfAnyTryHadNoAnswer(t *testing.T) {
	var asked atomic.Int64
	err := bucketAt(t, "bucket", time.Hour, func(w http.ResponseWriter, r *http.Request) {
		if asked.Load() == 0 {
			failing(504, "GatewayTimeout", &asked)(w, r)
		} else {
			failing(507, "InsufficientStorage", &asked)(w, r)
		}
	}).Put(t.Context(), "new", []byte(contents))
	if !Full(err) || NotStored(err) {
		t.Error(err)
	}
}

func TestAListingMayNameTheBucketInOtherWords(t *testing.T) {
	for name, fits := range map[string]bool{"bucket": true, "tenant:bucket": true, "point-abc-s3alias": true, "another": false} {
		names, err := bucketAt(t, name, 0, func(w http.ResponseWriter, _ *http.Request) {
			_, _ = io.WriteString(w, "<ListBucketResult><Name>bucket</Name><Prefix>a+b%2F</Prefix><Contents><Key>a b/</Key></Contents><Contents><Key>a b/c</Key></Contents></ListBucketResult>")
		}).List(t.Context(), "a b")
		if fits != (err == nil && len(names) == 1) {
			t.Errorf("%s: got %v, %v", name, names, err)
		}
	}
}
