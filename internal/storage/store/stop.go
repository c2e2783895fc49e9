package store

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"math"
	"path"
	"slices"

	"meterline/internal/cluster"
	"meterline/internal/points/keys"
	"meterline/internal/storage/vfs"
)

// A crash may have come of a failing disk, so the start after one checks every file. A planned stop says nothing
// about the disk. It leaves a note of how far the checks had got, and the next start goes on from there.

const stopName = "stopped"

// stopNote has no key, which a later delete could not reach.
type stopNote struct {
	// The files with numbers from FirstUnverified through LastUnverified are yet to be verified.
	FirstUnverified, LastUnverified uint64
	ScrubStore                      cluster.RangeID
	ScrubFile                       uint64
}

// NoteStop is for a planned stop, just before Close. If it fails, the next start checks every file.
func (e *Engine) NoteStop() error {
	e.scrubMu.Lock()
	defer e.scrubMu.Unlock()
	if err := e.failed(); err != nil {
		return err
	}
	note := stopNote{FirstUnverified: math.MaxUint64, ScrubStore: e.scrubbed.store, ScrubFile: e.scrubbed.file}
	e.files.mu.Lock()
	for f := range e.files.all {
		if f.unverified.Load() || f.frail.Load() || f.suspect.Load() {
			note.FirstUnverified, note.LastUnverified = min(note.FirstUnverified, f.number), max(note.LastUnverified, f.number)
		}
	}
	e.files.mu.Unlock()
	data, err := binary.Append(nil, binary.LittleEndian, note)
	if err != nil {
		return err
	}
	return vfs.WriteAtomic(e.files.fs, e.stopPath(), binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data)))
}

// ResumeChecks goes on from the last NoteStop, if there has been no start since. It is for a folder that is otherwise in order, between Read and Settle.
func (e *Engine) ResumeChecks() {
	if !e.stopNoted || e.damaged {
		return
	}
	var note stopNote
	data, _ := vfs.ReadFile(e.files.fs, e.stopPath())
	n, err := binary.Decode(data, binary.LittleEndian, &note)
	if err != nil || len(data) != n+crc32.Size || binary.LittleEndian.Uint32(data[n:]) != crc32.ChecksumIEEE(data[:n]) {
		return
	}
	e.scrubbed = scrubPosition{note.ScrubStore, note.ScrubFile, keys.Everything.Start}
	e.unverified = slices.DeleteFunc(e.unverified, func(f *file) bool {
		f.unverified.Store(note.FirstUnverified <= f.number && f.number <= note.LastUnverified)
		return !f.unverified.Load()
	})
}

func (e *Engine) forgetStop() error {
	if !e.stopNoted {
		return nil
	}
	if err := e.files.fs.Remove(e.stopPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return e.files.fs.SyncDir(e.files.dir)
}

func (e *Engine) stopPath() string { return path.Join(e.files.dir, stopName) }
