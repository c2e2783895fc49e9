package backup

import (
	"bufio"
	"bytes"
	"crypto/md5"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"meterline/internal/storage/objects"
)

// mockS3 is one bucket in memory, whose replies a test may spoil.
type mockS3 struct {
	url string

	mu      sync.Mutex
	objects map[string][]byte
	// requests names those so far, in words that are the same in every run.
	requests []string
	counts   map[string]int
	// spoil may give an oddity for a request.
	spoil func(request string, c *call) oddity
}

// call is a request and the reply that it will get.
type call struct {
	*mockS3
	verb, key, token string
	sent             []byte

	status int
	header http.Header
	body   []byte
	// hangUp ends the connection once the body is sent.
	hangUp bool
}

// An oddity makes a reply, perhaps by way of the right one.
type oddity func(*call)

func newMockS3(t *testing.T, stored map[string][]byte) *mockS3 {
	s := &mockS3{objects: map[string][]byte{}, counts: map[string]int{}}
	maps.Copy(s.objects, stored)
	server := httptest.NewServer(s)
	t.Cleanup(server.Close)
	s.url = server.URL
	return s
}

func (s *mockS3) open(t *testing.T, patience time.Duration) *Archive {
	a, err := Open(objects.Place{Path: "s3://bucket/meters", S3: objects.S3{Endpoint: s.url, AccessKey: "key", SecretKey: "secret"}, Patience: patience})
	check(t, err)
	return a
}

func (s *mockS3) setSpoil(spoil func(string, *call) oddity) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.spoil = spoil
}

func (s *mockS3) stored() map[string][]byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.objects)
}

var chanceInNames = regexp.MustCompile(`-[0-9a-f]{8}|\.[0-9a-f]{64}`)

func (s *mockS3) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	c := &call{mockS3: s, verb: r.Method, key: strings.TrimPrefix(r.URL.Path, "/bucket/"), sent: unchunk(r.Body), status: http.StatusOK, header: w.Header()}
	if query := r.URL.Query(); query.Has("list-type") {
		c.verb, c.key, c.token = "LIST", query.Get("prefix"), query.Get("continuation-token")
	}
	c.header.Set("Last-Modified", "Thu, 01 Jan 2026 00:00:00 GMT")
	s.answer(c)
	if c.header.Get("Content-Length") == "" && !c.hangUp {
		c.header.Set("Content-Length", strconv.Itoa(len(c.body)))
	}
	if c.status != 0 {
		w.WriteHeader(c.status)
		_, _ = w.Write(c.body)
		_ = http.NewResponseController(w).Flush()
	}
	if c.hangUp {
		panic(http.ErrAbortHandler)
	}
}

func (s *mockS3) answer(c *call) {
	s.mu.Lock()
	defer s.mu.Unlock()
	kind := c.verb + " " + chanceInNames.ReplaceAllString(c.key, "")
	s.counts[kind]++
	request := fmt.Sprintf("%s #%d", kind, s.counts[kind])
	if s.requests = append(s.requests, request); s.spoil != nil {
		if odd := s.spoil(request, c); odd != nil {
			odd(c)
			return
		}
	}
	c.serve()
}

// unchunk takes the signatures out of a body.
func unchunk(body io.Reader) (data []byte) {
	for in := bufio.NewReader(body); ; {
		head, _ := in.ReadString('\n')
		hex, _, _ := strings.Cut(head, ";")
		size, _ := strconv.ParseInt(hex, 16, 32)
		chunk := make([]byte, size+2)
		if _, err := io.ReadFull(in, chunk); err != nil || size == 0 {
			return data
		}
		data = append(data, chunk[:size]...)
	}
}

func (c *call) serve() {
	switch data, there := c.objects[c.key]; {
	case c.verb == "LIST":
		c.list("bucket", c.key, c.names())
	case c.verb == http.MethodPut:
		c.objects[c.key] = c.sent
		c.header.Set("ETag", fmt.Sprintf(`"%x"`, md5.Sum(c.sent)))
	case c.verb == http.MethodDelete:
		delete(c.objects, c.key)
		c.status = http.StatusNoContent
	case there:
		c.body = bytes.Clone(data)
	default:
		c.fail(http.StatusNotFound, "NoSuchKey")
	}
}

func (c *call) fail(status int, code string) {
	c.status, c.body = status, fmt.Appendf(nil, "<Error><Code>%s</Code><Message>%[1]s</Message></Error>", code)
}

// names are those that a listing has yet to give.
func (c *call) names() (names []string) {
	for key := range c.objects {
		if rest, under := strings.CutPrefix(key, c.key); under {
			if name := c.key + strings.SplitAfter(rest, "/")[0]; name > c.token {
				names = append(names, name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

const mockPageNames = 4

func (c *call) list(bucket, prefix string, names []string) {
	c.body = fmt.Appendf(nil, "<ListBucketResult><Name>%s</Name><Prefix>%s</Prefix>", bucket, prefix)
	if len(names) > mockPageNames {
		names = names[:mockPageNames]
		c.body = fmt.Appendf(c.body, "<IsTruncated>true</IsTruncated><NextContinuationToken>%s</NextContinuationToken>", names[mockPageNames-1])
	}
	for _, name := range names {
		if strings.HasSuffix(name, "/") {
			c.body = fmt.Appendf(c.body, "<CommonPrefixes><Prefix>%s</Prefix></CommonPrefixes>", name)
		} else {
			c.body = fmt.Appendf(c.body, "<Contents><Key>%s</Key><Size>%d</Size></Contents>", name, len(c.objects[name]))
		}
	}
	c.body = append(c.body, "</ListBucketResult>"...)
}
