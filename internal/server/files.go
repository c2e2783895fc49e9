package server

import (
	"context"
	"time"
)

const (
	auditEvery = 2 * time.Second
	// soundFor outlasts the lag of the cluster's status.
	soundFor = 30 * time.Second
)

// guardFiles mends deletions from outside, and deletes the files that were set aside once no range can need them.
func (r *runner) guardFiles(ctx context.Context) error {
	var aside []string
	var soundSince time.Duration
	return r.every(ctx, auditEvery, func() error {
		return r.persist(ctx, "checking the files", func() (err error) {
			if r.node.CheckFolder() != nil {
				return nil // an emptied folder is not to be filled again
			}
			if err := r.node.AuditFiles(); err != nil {
				return err
			}
			if len(aside) == 0 {
				aside, err = r.node.FilesAside()
				soundSince = r.clock()
			} else if sound, _ := ask(ctx, r, r.node.AllCopiesSound); !sound {
				soundSince = r.clock()
			} else if r.clock()-soundSince >= soundFor {
				r.Logger.Info("every range has three sound copies; deleting the files that were set aside", "files", len(aside))
				for _, name := range aside {
					_ = r.disk.Remove(name) // If it stays, it is listed again.
				}
				aside = nil
			}
			return err
		})
	})
}
