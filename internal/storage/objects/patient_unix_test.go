//go:build unix

package objects

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

// Opening a pipe blocks as a hung mount does.
func TestAHungFolderFailsItsCalls(t *testing.T) {
	place := Place{Path: t.TempDir()}
	pipe := filepath.Join(place.Path, "pipe")
	store, err := place.Open()
	if err != nil || syscall.Mkfifo(pipe, 0o600) != nil {
		t.Fatal("cannot make the pipe", err)
	}
	release := time.AfterFunc(5*time.Second, func() { _ = os.WriteFile(pipe, nil, 0o600) })
	defer func() {
		if release.Stop() {
			_ = os.WriteFile(pipe, nil, 0o600)
		}
	}()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	_, first := store.Get(ctx, "pipe", 0, isContents)
	_, next := store.List(t.Context(), "")
	for _, err := range []error{first, next} {
		if err == nil || !strings.Contains(err.Error(), "does not answer") {
			t.Errorf("a call ended with %v", err)
		}
	}
}
