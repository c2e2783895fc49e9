// Package vfs is the small file-system interface that all stored state goes
// through, so that tests can lose power, fill the disk and corrupt bytes.
package vfs

import "io"

// FS is one node's folder. Names are relative to it and use forward slashes.
// A missing file is fs.ErrNotExist, by errors.Is. Full and Shortage tell the errors that pass.
type FS interface {
	// Create makes an empty file for reading and writing, replacing any other.
	Create(name string) (File, error)
	// Open opens an existing file for reading and writing.
	Open(name string) (File, error)
	Remove(name string) error
	Rename(from, to string) error
	// Mkdir makes a folder, if it is missing, and syncs its parent.
	Mkdir(dir string) error
	// List returns the sorted names in a folder.
	List(dir string) ([]string, error)
	// Stat describes a file or a folder.
	Stat(name string) (Info, error)
	// SyncDir makes the folder's creates, renames and removes durable.
	SyncDir(dir string) error
	// Space returns the disk's free and total bytes.
	Space() (free, total int64, err error)
}

// File is safe for concurrent use. It stays readable after Remove until closed.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Truncate(size int64) error
	// Sync makes the file's contents durable, but not its name.
	Sync() error
	// ReadStored is ReadAt past the page cache, which after a failed Sync has bytes that the disk lacks.
	// It is meant to follow a Sync. Where the system cannot do it, the error is errors.ErrUnsupported.
	ReadStored(p []byte, offset int64) (int, error)
	// Named reports whether the name by which the file was opened still leads to it.
	// One that has been deleted or replaced can be written and synced as before.
	Named() (bool, error)
	// Map returns the whole of a file that is no longer written, read-only and
	// valid until Close. Reading it can fault if the disk fails.
	Map() ([]byte, error)
}
