package vfs

import (
	"errors"
	"syscall"
)

// Full reports whether err says that the disk, or the user's quota of it, has no room.
func Full(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// Damage reports whether err is a bad sector, or the file system's word that a file's own records are spoilt.
func Damage(err error) bool {
	const needsCleaning = syscall.Errno(117) // EUCLEAN, which only Linux has
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, needsCleaning)
}

// Shortage reports whether err is a lack of space, descriptors or memory. That
// says nothing against the disk, and the step may be tried again from its start.
func Shortage(err error) bool {
	return Full(err) || errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}
