//go:build !linux

package usage

import (
	"errors"
	"os"
)

func evict(*os.File) error { return errors.New("emptying the page cache needs Linux") }

// Unmap needs Linux.
func Unmap([]int, []string) error { return evict(nil) }
