//go:build !linux

package store

import "golang.org/x/sys/unix"

func willNeed(pages []byte) { _ = unix.Madvise(pages, unix.MADV_WILLNEED) }
