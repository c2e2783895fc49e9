// Package objects keeps whole, named byte strings in a folder or in S3-compatible storage.
package objects

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
)

// Store is safe for concurrent use. Names are paths with slashes.
type Store interface {
	// Put is atomic, and durable once it has returned.
	Put(ctx context.Context, name string, data []byte) error
	// Get fails with fs.ErrNotExist if there is no such object, and with ErrTooLarge if it has more than limit bytes.
	Get(ctx context.Context, name string, limit int64) ([]byte, error)
	// List returns the sizes of the objects in a folder by their last names, and its folders with any size.
	List(ctx context.Context, folder string) (map[string]int64, error)
	// Remove does nothing if there is no such object.
	Remove(ctx context.Context, name string) error
}

// ErrTooLarge reports an object that is larger than its reader expects.
var ErrTooLarge = errors.New("it is larger than it can be")

// Place says where a Store is.
type Place struct {
	// Path is a folder, or s3://BUCKET/PREFIX.
	Path string `json:"path"`
	S3   S3     `json:"s3,omitzero"`
}

// S3 says how to reach S3-compatible storage. Nothing is taken from anywhere else.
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
		return openBucket(strings.TrimPrefix(p.Path, s3Scheme), p.S3)
	case p.Path == "" || strings.Contains(p.Path, "://"):
		return nil, fmt.Errorf("%q is neither a folder nor s3://BUCKET/PREFIX", p.Path)
	}
	path, err := filepath.Abs(p.Path)
	*p = Place{Path: path}
	return patient{folder(path), path}, err
}
