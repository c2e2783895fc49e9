package objects

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"path"
	"strings"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// bucket is a Store under a prefix in S3-compatible storage.
//
// Any reply may be a proxy's, or that of a server in trouble, and the library takes most at their word. So only
// an object that passes its check counts by itself. All else takes a second reply that agrees.
type bucket struct {
	api          minio.Core
	name, prefix string
	// options made api.
	options  minio.Options
	patience time.Duration
}

// sharedTransport lets a node's tasks reuse connections.
var sharedTransport = sync.OnceValues(func() (*http.Transport, error) { return minio.DefaultTransport(true) })

func openBucket(location string, s3 S3, patience time.Duration) (Store, error) {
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
	// With static keys and a region, the library asks nobody but the endpoint, by way of any proxy that the environment names.
	// It makes one try, since it would repeat too few kinds of failure, and too briefly.
	b := &bucket{name: name, prefix: strings.Trim(prefix, "/"), patience: patience, options: minio.Options{
		Creds: credentials.NewStaticV4(s3.AccessKey, s3.SecretKey, s3.SessionToken), Region: cmp.Or(s3.Region, region, "us-east-1"),
		Secure: endpoint.Scheme == "https", Transport: transport, MaxRetries: 1,
	}}
	if b.api, err = newAPI(endpoint.Host, b.options); err != nil {
		return nil, err
	}
	return b, nil
}

func newAPI(host string, options minio.Options) (minio.Core, error) {
	api, err := minio.New(host, &options)
	if err == nil {
		// At Amazon it would dial the dual-stack twin of the endpoint, which a firewall may not let through.
		api.SetS3EnableDualstack(strings.Contains(host, ".dualstack."))
	}
	return minio.Core{Client: api}, err
}

func (b *bucket) key(name string) string { return path.Join(b.prefix, name) }

func (b *bucket) explain(name string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("s3://%s/%s: %w", b.name, b.key(name), err)
}

func (b *bucket) Put(ctx context.Context, name string, data []byte) error {
	mayArrive := false
	err := b.retry(ctx, func(ctx context.Context) error {
		options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true}
		_, err := b.api.Client.PutObject(ctx, b.name, b.key(name), bytes.NewReader(data), int64(len(data)), options)
		if mayArrive = mayArrive || !turnedAway(err); err != nil {
			return err
		}
		size, listed, err := b.lookUp(ctx, name)
		if err == nil && (!listed || size != int64(len(data))) {
			return errors.New("the storage answers that it is stored, and does not list it so")
		}
		return err
	})
	if err != nil && !mayArrive {
		err = notStored{err}
	}
	return b.explain(name, err)
}

func (b *bucket) Get(ctx context.Context, name string, limit int64, check func([]byte) error) (data []byte, err error) {
	err = b.retry(ctx, func(ctx context.Context) (err error) {
		data, err = b.get(ctx, name, limit, check)
		return err
	})
	return data, b.explain(name, err)
}

// get blames the object only if a listing agrees. The library also takes a proxy's own 404 for NoSuchKey.
func (b *bucket) get(ctx context.Context, name string, limit int64, check func([]byte) error) ([]byte, error) {
	data, err := b.fetch(ctx, name, limit)
	missing, tooLarge := notFound(err), errors.Is(err, ErrTooLarge)
	if err == nil {
		if err = check(data); err == nil {
			return data, nil
		}
	} else if !missing && !tooLarge {
		return nil, err
	}
	switch size, listed, listErr := b.lookUp(ctx, name); {
	case listErr != nil:
		return nil, listErr
	case missing && !listed:
		return nil, verdict{fs.ErrNotExist}
	case missing:
		return nil, errors.New("the storage lists it, and answers that it is not found")
	case listed && (size > limit && tooLarge || size == int64(len(data)) && !tooLarge):
		return nil, verdict{err}
	}
	return nil, errors.New("the storage sends something other than it lists")
}

func (b *bucket) fetch(ctx context.Context, name string, limit int64) ([]byte, error) {
	body, info, _, err := b.api.GetObject(ctx, b.name, b.key(name), minio.GetObjectOptions{})
	if err != nil {
		return nil, err
	}
	defer body.Close()
	if info.Size >= 0 {
		return readWhole(body, info.Size, limit)
	}
	data, err := io.ReadAll(io.LimitReader(body, limit+1))
	if int64(len(data)) > limit {
		return nil, ErrTooLarge
	}
	return data, err
}

func (b *bucket) Remove(ctx context.Context, name string) error {
	return b.explain(name, b.retry(ctx, func(ctx context.Context) error {
		// The library takes a proxy's page for success, and a server's empty 200 for failure.
		err := b.api.RemoveObject(ctx, b.name, b.key(name), minio.RemoveObjectOptions{})
		if err != nil && !notFound(err) && minio.ToErrorResponse(err).StatusCode != http.StatusOK {
			return err
		}
		_, listed, err := b.lookUp(ctx, name)
		if listed {
			return errors.New("the storage answers that it is gone, and still lists it")
		}
		return err
	}))
}
