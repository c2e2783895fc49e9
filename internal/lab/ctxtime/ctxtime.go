// Package ctxtime lets the lab's programs sleep without outstaying their context.
package ctxtime

import (
	"context"
	"time"
)

// Sleep returns after d, or sooner with the context's error.
func Sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err()
}
