package objects

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strings"

	"github.com/minio/minio-go/v7"
)

// List shows what either of two listings does, since callers remove things for what is absent, and no listing can prove that it is whole.
func (b *bucket) List(ctx context.Context, folder string) (map[string]int64, error) {
	sizes := map[string]int64{}
	for range 2 {
		l := b.newListing(b.key(folder) + "/")
		for !l.done {
			if err := b.retry(ctx, l.readOn); err != nil {
				return nil, b.explain(folder, err)
			}
		}
		maps.Copy(sizes, l.sizes)
	}
	delete(sizes, "") // the folder's own marker
	return sizes, nil
}

// lookUp is part of another request's try, so it repeats nothing.
func (b *bucket) lookUp(ctx context.Context, name string) (size int64, listed bool, err error) {
	l := b.newListing(b.key(name))
	for !l.done && !listed && err == nil {
		err = l.readOn(ctx)
		size, listed = l.sizes[""]
	}
	return size, listed, err
}

// listing goes through the keys that have a prefix. The library's own loop takes any XML for an empty page, and follows tokens in a circle.
type listing struct {
	*bucket
	keyPrefix string
	// sizes are by what follows the prefix, up to any slash.
	sizes map[string]int64
	// token asks for the next page, and used has all that have asked for one.
	token string
	used  map[string]bool
	done  bool
}

func (b *bucket) newListing(prefix string) *listing {
	return &listing{bucket: b, keyPrefix: prefix, sizes: map[string]int64{}, used: map[string]bool{}}
}

var errCircle = errors.New("the listing goes in a circle")

// readOn succeeds once it has found a new name, or the end. If a token may be at fault, the next call begins again.
func (l *listing) readOn(ctx context.Context) (err error) {
	for known := len(l.sizes); err == nil && !l.done && len(l.sizes) == known; {
		err = l.readPage(ctx)
	}
	if errors.Is(err, errCircle) || refused(minio.ToErrorResponse(err)) {
		l.token, l.used = "", map[string]bool{}
	}
	return err
}

func (l *listing) readPage(ctx context.Context) error {
	options := l.options
	options.Transport = pageTransport{ctx, options.Transport}
	api, err := newAPI(l.api.EndpointURL().Host, options)
	if err != nil {
		return err
	}
	page, err := api.ListObjectsV2(l.name, l.keyPrefix, "", l.token, "/", 0)
	if err != nil {
		return err
	}
	for _, folder := range page.CommonPrefixes {
		page.Contents = append(page.Contents, minio.ObjectInfo{Key: folder.Prefix})
	}
	if err := l.check(&page); err != nil {
		return err
	}
	for _, object := range page.Contents {
		name, _, _ := strings.Cut(object.Key[len(l.keyPrefix):], "/")
		l.sizes[name] = object.Size
	}
	l.token, l.done = page.NextContinuationToken, !page.IsTruncated
	l.used[l.token] = true
	return nil
}

// check fails unless a page answers the question. Some servers do not repeat the prefix, and some escape it.
func (l *listing) check(page *minio.ListBucketV2Result) error {
	unescaped, _ := url.QueryUnescape(page.Prefix)
	switch {
	case page.Name == "":
		return errors.New("the reply is no listing")
	case !l.goesBy(page.Name):
		return fmt.Errorf("the reply lists the bucket %.100q", page.Name)
	case page.Prefix != "" && page.Prefix != l.keyPrefix && unescaped != l.keyPrefix:
		return fmt.Errorf("the reply lists %.100q", page.Prefix)
	case page.IsTruncated && l.used[page.NextContinuationToken]:
		return errCircle
	}
	for _, object := range page.Contents {
		if !strings.HasPrefix(object.Key, l.keyPrefix) {
			return fmt.Errorf("the reply lists %.100q", object.Key)
		}
	}
	return nil
}

// goesBy allows for Ceph's TENANT:BUCKET, and for the alias of an Amazon access point, whose bucket has any name.
func (b *bucket) goesBy(name string) bool {
	_, untenanted, _ := strings.Cut(b.name, ":")
	return name == b.name || name == untenanted || strings.HasSuffix(b.name, "-s3alias")
}

// maxPageBytes has room for a thousand of the longest keys, escaped, many times over.
const maxPageBytes = 64 << 20

// pageTransport gives a context and a limit to the library's call for one page, which takes neither.
type pageTransport struct {
	ctx  context.Context
	next http.RoundTripper
}

func (t pageTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	reply, err := t.next.RoundTrip(request.WithContext(t.ctx))
	if err == nil {
		reply.Body = struct {
			io.Reader
			io.Closer
		}{io.LimitReader(reply.Body, maxPageBytes), reply.Body}
	}
	return reply, err
}
