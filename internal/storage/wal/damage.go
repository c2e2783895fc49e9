package wal

import (
	"errors"
	"io/fs"
	"path"

	"meterline/internal/storage/vfs"
)

// damageNote is an empty file. Cutting the log removes the evidence of damage, so this stands in for it until the log itself records the loss.
const damageNote = "damaged"

// NoteDamage has a log that is not open count as damaged at its next start.
func NoteDamage(disk vfs.FS, dir string) error { return folder{disk, dir}.noteDamage() }

func (f folder) noteDamage() error { return vfs.Touch(f.fs, path.Join(f.dir, damageNote)) }

func (f folder) damageIsNoted() (bool, error) {
	note, err := f.fs.Open(path.Join(f.dir, damageNote))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return true, note.Close()
}

// forgetDamage follows a sync, and needs syncing.
func (s *stream) forgetDamage() error {
	if !s.noted {
		return nil
	}
	err := s.folder.fs.Remove(path.Join(s.folder.dir, damageNote))
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		err = s.folder.fs.SyncDir(s.folder.dir)
	}
	s.noted = err != nil
	return err
}
