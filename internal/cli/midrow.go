package cli

import (
	"bytes"
	"errors"
	"io"
	"os"
	"runtime"

	"golang.org/x/sys/unix"

	"meterline/internal/vfs"
)

// A kill or a full disk can stop one write at any page, which may be at a line end. Rows of text
// that stop there would pass for a whole answer, so they are written in ways that cannot stop there.

// midRow returns a writer whose writes, if they are cut short, leave no line end last.
func midRow(out io.Writer) io.Writer {
	file, ok := out.(*os.File)
	if !ok {
		return out
	}
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() {
		return atomicPieces{file}
	}
	// A file that is opened to append takes every write at its end.
	if flags, err := unix.FcntlInt(file.Fd(), unix.F_GETFL, 0); err != nil || flags&unix.O_APPEND != 0 {
		return out
	}
	return growFirst{file}
}

// atomicPieces writes as much at a time as a pipe takes whole or not at all.
type atomicPieces struct{ pipe io.Writer }

func pipeBuf() int {
	if runtime.GOOS == "linux" {
		return 4096
	}
	return 512
}

func (w atomicPieces) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		piece := p[written:]
		if len(piece) > pipeBuf() {
			piece = piece[:pipeBuf()]
			if comma := bytes.LastIndexByte(piece, ','); comma > 1 {
				piece = piece[:comma]
			}
			piece = piece[:max(len(bytes.TrimRight(piece, "\n")), 1)]
		}
		var n int
		n, err = w.pipe.Write(piece)
		written += n
	}
	return written, err
}

// growFirst extends a file with zeros, and then writes over them.
type growFirst struct{ file *os.File }

func (w growFirst) Write(p []byte) (int, error) {
	at, seekErr := w.file.Seek(0, io.SeekCurrent)
	if info, err := w.file.Stat(); seekErr == nil && err == nil && info.Size() == at {
		// Some mounts of object stores can only append, and must still take the answer.
		if err := w.file.Truncate(at + int64(len(p))); errors.Is(err, unix.EFBIG) || vfs.Full(err) {
			return 0, err
		}
	}
	return w.file.Write(p)
}
