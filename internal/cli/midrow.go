package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"

	"golang.org/x/sys/unix"

	"meterline/internal/vfs"
)

// A kill or a full disk can stop one write at any page, which may be at a line end. Rows of text
// that stop there would pass for a whole answer, so they are written in ways that cannot stop there.

// midRow returns a writer whose writes, if they are cut short, leave no line end last. Call done after the last.
func midRow(out io.Writer) (rows io.Writer, done func()) {
	file, ok := out.(*os.File)
	if !ok {
		return out, func() {}
	}
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() {
		return atomicPieces{file}, func() {}
	}
	if flags, err := unix.FcntlInt(file.Fd(), unix.F_GETFL, 0); err == nil && flags&unix.O_APPEND == 0 {
		return growFirst{file}, func() {}
	}
	if w, err := openAppendFirst(file); err == nil {
		return w, w.close
	}
	return out, func() {}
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

// appendFirst is growFirst for a file that was opened to append, and so takes every write at its end. It appends
// zeros, which keeps their place whoever else appends, and writes over them through a handle that does not append.
type appendFirst struct{ end, inPlace *os.File }

// openAppendFirst fails on any system but Linux, and for a file that may only be appended to.
func openAppendFirst(file *os.File) (w appendFirst, err error) {
	path := fmt.Sprintf("/proc/self/fd/%d", file.Fd())
	if w.end, err = os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0); err != nil {
		return w, err
	}
	if w.inPlace, err = os.OpenFile(path, os.O_WRONLY, 0); err != nil {
		_ = w.end.Close()
	}
	return w, err
}

func (w appendFirst) Write(p []byte) (int, error) {
	if _, err := w.end.Write(make([]byte, len(p))); err != nil {
		return 0, err
	}
	end, err := w.end.Seek(0, io.SeekCurrent)
	if err != nil {
		return 0, err
	}
	return w.inPlace.WriteAt(p, end-int64(len(p)))
}

func (w appendFirst) close() { _, _ = w.end.Close(), w.inPlace.Close() }
