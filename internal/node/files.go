package node

import (
	"errors"
	"slices"

	"meterline/internal/storage/vfs"
	"meterline/internal/storage/wal"
)

// AuditFiles looks for files of the log, or of points too, that have been deleted or replaced from outside, and saves those that are still open. Any goroutine may call it.
func (n *Node) AuditFiles(pointsToo bool) (err error) {
	logs, logErr := n.Log.Audit()
	var points []string
	if pointsToo {
		points, err = n.Stores.Audit()
	}
	if missing := slices.Concat(logs, points); len(missing) > 0 {
		n.logger.Error("files were deleted while in use, or replaced, and are being written or copied again; find what deletes them", "files", missing)
	}
	return errors.Join(logErr, err)
}

// SyncLog is Log.Sync, which first saves any file that has been deleted or replaced from outside.
func (n *Node) SyncLog() (ticket uint64, err error) {
	for {
		if ticket, err = n.Log.Sync(); !errors.Is(err, wal.ErrDetached) {
			return ticket, err
		}
		// An emptied folder is not to be filled again.
		if err = n.CheckFolder(); err == nil {
			err = n.AuditFiles(true)
		}
		if err != nil {
			return ticket, err
		}
	}
}

// FilesAside returns the files that errors have put out of use. Any goroutine may call it.
func (n *Node) FilesAside() ([]string, error) {
	logs, logErr := vfs.ListAside(n.disk, logDir)
	points, err := vfs.ListAside(n.disk, storeDir)
	return slices.Concat(logs, points), errors.Join(logErr, err)
}
