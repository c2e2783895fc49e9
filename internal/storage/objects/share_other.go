//go:build !unix

package objects

import "io/fs"

// share has nothing to do where files inherit their folder's rights.
func (folder) share(string, fs.FileMode) {}
