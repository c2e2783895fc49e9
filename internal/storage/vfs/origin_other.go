//go:build !linux && !darwin

package vfs

import "os"

func birthOf(*os.File) (birth, generation uint64) { return 0, 0 }
