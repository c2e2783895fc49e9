package cli

import (
	"bytes"
	"errors"
	"io"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// A kill or a full disk can stop one write at any page, which may be at a line end. Rows of text
// that stop there would pass for a whole answer, so they are written in ways that cannot stop there, or that show it.

// midRow returns a writer whose writes, if they are cut short, leave no line end last, or else leave a mark.
func midRow(out io.Writer) io.Writer {
	file, ok := out.(*os.File)
	if !ok {
		return out
	}
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() {
		return atomicPieces{file}
	}
	return markedFile{file}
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

// writingMark is an extended attribute that a file has during each write. Nothing in its bytes
// can say so, since a reader such as tail -f would take those for the answer.
const writingMark = "user.meterline.writing"

// pageBytes divides the size of every page.
const pageBytes = 4096

type markedFile struct{ file *os.File }

func (w markedFile) Write(p []byte) (int, error) {
	// A file that cannot be marked must still take the answer.
	fd := int(w.file.Fd())
	_ = unix.Fsetxattr(fd, writingMark, nil, 0)
	n, err := w.file.Write(p)
	if err != nil && n > 0 && p[n-1] == '\n' {
		n -= w.takeBackLastByte()
	}
	_ = unix.Fremovexattr(fd, writingMark)
	return n, err
}

// takeBackLastByte leaves the file alone if it has other bytes after ours.
func (w markedFile) takeBackLastByte() (taken int) {
	at, seekErr := w.file.Seek(0, io.SeekCurrent)
	if info, err := w.file.Stat(); seekErr != nil || err != nil || info.Size() != at || w.file.Truncate(at-1) != nil {
		return 0
	}
	_, _ = w.file.Seek(at-1, io.SeekStart) // the write's own error is reported
	return 1
}

var errKilledExport = errors.New("the query that wrote this export was killed or is still running, so it is cut short; export again")

// checkNotKilled refuses a file that a kill has stopped within a write. The mark outlasts
// another program's writing over the file, so it counts only if the file ends with a page.
func checkNotKilled(in io.Reader) error {
	file, ok := in.(*os.File)
	if !ok {
		return nil
	}
	if info, err := file.Stat(); err == nil && info.Mode().IsRegular() && info.Size()%pageBytes == 0 {
		if _, err := unix.Fgetxattr(int(file.Fd()), writingMark, nil); err == nil {
			return errKilledExport
		}
	}
	return nil
}
