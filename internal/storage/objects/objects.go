// Package objects keeps whole, named byte strings in a folder or in S3-compatible storage.
package objects

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/minio/minio-go/v7"
)

// Store is safe for concurrent use. Names are paths with slashes.
type Store interface {
	// Put is atomic, and durable once it has returned. If it fails, the object may yet arrive, unless NotStored says otherwise.
	Put(ctx context.Context, name string, data []byte) error
	// Get fails with fs.ErrNotExist if there is no such object, with ErrTooLarge if it has more than limit bytes, and with ErrCold.
	// check tells the object from a stray reply. Its error is returned only if the stored bytes are at fault.
	Get(ctx context.Context, name string, limit int64, check func([]byte) error) ([]byte, error)
	// List returns the sizes of the objects in a folder by their last names, and its folders with any size.
	// It may or may not show those that come or go meanwhile.
	List(ctx context.Context, folder string) (map[string]int64, error)
	// Remove does nothing if there is no such object.
	Remove(ctx context.Context, name string) error
}

// Errors of an object that is there, and cannot be read.
var (
	ErrTooLarge = errors.New("it is larger than it can be")
	ErrCold     = errors.New("it is in cold storage, and cannot be read until it is brought back")
)

// Full reports whether a call failed for want of room.
func Full(err error) bool {
	reply, _ := errors.AsType[minio.ErrorResponse](err)
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) ||
		reply.StatusCode == http.StatusInsufficientStorage || strings.HasSuffix(reply.Code, "QuotaExceeded")
}

// NotStored reports whether the object of a Put that failed is sure never to arrive.
func NotStored(err error) bool {
	_, sure := errors.AsType[notStored](err)
	return sure || errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

type notStored struct{ error }

func (e notStored) Unwrap() error { return e.error }

// Place says where a Store is.
type Place struct {
	// Path is a folder, or s3://BUCKET/PREFIX.
	Path string `json:"path"`
	S3   S3     `json:"s3,omitzero"`
	// Patience is how long a call to S3 is tried again after its first failure, unless its context ends first.
	Patience time.Duration `json:"-"`
}

// S3 says how to reach S3-compatible storage. No key or address is taken from anywhere else.
type S3 struct {
	// Endpoint is a URL, such as https://s3.eu-west-1.amazonaws.com.
	Endpoint string `json:"endpoint"`
	// Region is us-east-1 if it is empty.
	Region       string `json:"region,omitzero"`
	AccessKey    string `json:"access_key"`
	SecretKey    string `json:"secret_key"`
	SessionToken string `json:"session_token,omitzero"`
}

const s3Scheme = "s3://"

// Open checks a place without reaching it. It makes a folder's path absolute, so that other processes can use the place.
func (p *Place) Open() (Store, error) {
	switch {
	case strings.HasPrefix(p.Path, s3Scheme):
		return openBucket(strings.TrimPrefix(p.Path, s3Scheme), p.S3, p.Patience)
	case p.Path == "" || strings.Contains(p.Path, "://"):
		return nil, fmt.Errorf("%q is neither a folder nor s3://BUCKET/PREFIX", p.Path)
	}
	path, err := filepath.Abs(p.Path)
	*p = Place{Path: path}
	return patient{folder(path), path}, err
}
