package objects

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/url"
	"path"
	"strings"
	"sync"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// bucket is a Store under a prefix in S3-compatible storage.
type bucket struct {
	api          minio.Core
	name, prefix string
}

// sharedTransport lets a node's tasks reuse connections.
var sharedTransport = sync.OnceValues(func() (*http.Transport, error) { return minio.DefaultTransport(true) })

func openBucket(location string, s3 S3) (Store, error) {
	name, prefix, _ := strings.Cut(location, "/")
	if err := s3utils.CheckValidBucketName(name); err != nil {
		return nil, fmt.Errorf("s3://%s: %w", location, err)
	}
	endpoint, err := url.Parse(s3.Endpoint)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.User != nil || strings.Trim(endpoint.Path, "/") != "" {
		return nil, errors.New("S3 needs an endpoint, as https://HOST[:PORT]")
	}
	if s3.AccessKey == "" || s3.SecretKey == "" {
		return nil, errors.New("S3 needs an access key and a secret key")
	}
	transport, err := sharedTransport()
	if err != nil {
		return nil, err
	}
	region := s3utils.GetRegionFromURL(*endpoint)
	if region != "" && s3.Region != "" && region != s3.Region {
		return nil, fmt.Errorf("the S3 endpoint is in the region %s, not %s", region, s3.Region)
	}
	// With static keys and a region, the library asks nobody but the endpoint.
	api, err := minio.New(endpoint.Host, &minio.Options{
		Creds: credentials.NewStaticV4(s3.AccessKey, s3.SecretKey, s3.SessionToken), Region: cmp.Or(s3.Region, region, "us-east-1"),
		Secure: endpoint.Scheme == "https", Transport: transport, MaxRetries: 4,
	})
	if err != nil {
		return nil, err
	}
	// At Amazon it would dial the dual-stack twin of the endpoint, which a firewall may not let through.
	api.SetS3EnableDualstack(strings.Contains(endpoint.Host, ".dualstack."))
	return &bucket{api: minio.Core{Client: api}, name: name, prefix: strings.Trim(prefix, "/")}, nil
}

func (b *bucket) key(name string) string { return path.Join(b.prefix, name) }

func (b *bucket) explain(name string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("s3://%s/%s: %w", b.name, b.key(name), err)
}

func (b *bucket) Put(ctx context.Context, name string, data []byte) error {
	ctx, cancel := context.WithTimeout(ctx, requestPatience)
	defer cancel()
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true}
	_, err := b.api.Client.PutObject(ctx, b.name, b.key(name), bytes.NewReader(data), int64(len(data)), options)
	return b.explain(name, err)
}

// getTries allows for a body that is cut short, which the library does not ask for again.
const getTries = 3

func (b *bucket) Get(ctx context.Context, name string, limit int64) (data []byte, err error) {
	for range getTries {
		var again bool
		if data, again, err = b.get(ctx, name, limit); !again {
			break
		}
	}
	return data, b.explain(name, err)
}

func (b *bucket) get(ctx context.Context, name string, limit int64) (data []byte, again bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestPatience)
	defer cancel()
	body, info, _, err := b.api.GetObject(ctx, b.name, b.key(name), minio.GetObjectOptions{})
	if notFound(err) {
		err = b.confirmAbsent(ctx, name)
		return nil, err != nil, cmp.Or(err, fs.ErrNotExist)
	} else if err != nil {
		return nil, false, err
	}
	defer body.Close()
	// Without a length, a body that is cut short could pass for a damaged object.
	if info.Size < 0 {
		if info.Size, err = b.listedSize(ctx, name); err != nil {
			return nil, false, err
		}
	}
	data, err = readWhole(body, info.Size, limit)
	return data, err != nil && !errors.Is(err, ErrTooLarge), err
}

func notFound(err error) bool { return minio.ToErrorResponse(err).Code == minio.NoSuchKey }

// confirmAbsent is for after notFound, which is also what the library makes of a proxy's own 404.
func (b *bucket) confirmAbsent(ctx context.Context, name string) error {
	_, err := b.listedSize(ctx, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return cmp.Or(err, errors.New("the storage lists it, and answers that it is not found"))
}

func (b *bucket) listedSize(ctx context.Context, name string) (int64, error) {
	for object := range b.api.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.key(name)}) {
		if object.Err != nil || object.Key == b.key(name) {
			return object.Size, object.Err
		}
	}
	return 0, cmp.Or(ctx.Err(), fs.ErrNotExist)
}

func (b *bucket) List(ctx context.Context, folder string) (map[string]int64, error) {
	ctx, cancel := context.WithTimeout(ctx, requestPatience)
	defer cancel()
	sizes, prefix := map[string]int64{}, b.key(folder)+"/"
	for object := range b.api.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: prefix}) {
		if object.Err != nil {
			return nil, b.explain(folder, object.Err)
		}
		if object.Key != prefix {
			sizes[path.Base(object.Key)] = object.Size
		}
	}
	// A listing whose context ends may just stop.
	return sizes, b.explain(folder, ctx.Err())
}

func (b *bucket) Remove(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, requestPatience)
	defer cancel()
	err := b.api.RemoveObject(ctx, b.name, b.key(name), minio.RemoveObjectOptions{})
	if notFound(err) {
		err = b.confirmAbsent(ctx, name)
	}
	return b.explain(name, err)
}
