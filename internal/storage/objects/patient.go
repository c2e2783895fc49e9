package objects

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

// requestPatience ends a transfer that has stalled. It allows the largest object about 100 KB a second.
const requestPatience = 3 * time.Minute

// patient is a Store that gives up on the calls of a file system, which a hung mount never returns from.
type patient struct {
	store folder
	path  string
}

// hung has a key for each path at which a call is overdue. No more are made there, as each would hold a thread.
var hung sync.Map

func await[T any](ctx context.Context, path string, call func() (T, error)) (none T, _ error) {
	silent := fmt.Errorf("%s does not answer; its mount may be hung", path)
	if _, is := hung.Load(path); is {
		return none, silent
	}
	ctx, cancel := context.WithTimeout(ctx, requestPatience)
	defer cancel()
	var value T
	var err error
	returned := make(chan struct{})
	go func() {
		defer close(returned)
		value, err = call()
	}()
	select {
	case <-returned:
		return value, err
	case <-ctx.Done():
	}
	if !errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return none, ctx.Err()
	}
	hung.Store(path, true)
	go func() {
		<-returned
		hung.Delete(path)
	}()
	return none, silent
}

func (p patient) Put(ctx context.Context, name string, data []byte) error {
	_, err := await(ctx, p.path, func() (any, error) { return nil, p.store.Put(ctx, name, data) })
	return err
}

func (p patient) Get(ctx context.Context, name string, limit int64, check func([]byte) error) ([]byte, error) {
	data, err := await(ctx, p.path, func() ([]byte, error) { return p.store.Get(ctx, name, limit) })
	if err != nil {
		return nil, err
	}
	return data, check(data)
}

func (p patient) List(ctx context.Context, folder string) (map[string]int64, error) {
	return await(ctx, p.path, func() (map[string]int64, error) { return p.store.List(ctx, folder) })
}

func (p patient) Remove(ctx context.Context, name string) error {
	_, err := await(ctx, p.path, func() (any, error) { return nil, p.store.Remove(ctx, name) })
	return err
}
