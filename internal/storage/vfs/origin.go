package vfs

// Origin tells a file or a folder from its copies. It outlasts renames, reboots, remounts and changes
// of owner, and so has neither the device's number nor the time of the last change.
type Origin struct {
	// Birth is in nanoseconds. Generation counts the uses of the inode's number. Each is zero where the system keeps none.
	Inode, Birth, Generation uint64
}

// Matches compares what both origins have, since a new kernel or a container may show more or less of the same file.
func (o Origin) Matches(other Origin) bool {
	agree := func(a, b uint64) bool { return a == b || a == 0 || b == 0 }
	return agree(o.Inode, other.Inode) && agree(o.Birth, other.Birth) && agree(o.Generation, other.Generation)
}

// Info is what FS.Stat gives.
type Info struct {
	Origin
	// Shared means that a hard link gives the file another name.
	Shared bool
}

// Unshare gives a name a file of its own, so that writing it changes no other folder.
func Unshare(disk FS, name string) error {
	if info, err := disk.Stat(name); err != nil || !info.Shared {
		return err
	}
	data, err := ReadFile(disk, name)
	if err != nil {
		return err
	}
	return WriteAtomic(disk, name, data)
}
