package httpapi

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"time"

	"github.com/klauspost/compress/gzip"

	"meterline/internal/base/admission"
	"meterline/internal/base/flow"
	"meterline/internal/base/scratch"
	"meterline/internal/dataio/lineproto"
)

// Telegraf bounds a batch by its lines, and only its version 2 output cuts a refused one until it fits. The others drop it.
// So their zipped bodies may be too large to unzip at once. Such a one is checked to its end, and then unzipped again as it is saved.
// One that is too large even while it is zipped waits in a file.

const (
	// unzippedBodies is how many times the size limit its text may be. That holds 10,000 of the longest lines.
	unzippedBodies = 20
	// windowBytes is how much of that text is in memory.
	windowBytes = 64 * lineproto.MaxLineBytes
)

func (l limits) wideBytes() int64 { return unzippedBodies * int64(l.bodyBytes) }

// lines is what is left of a write's text.
type lines struct {
	// text is the next part of it, and lies in buffer.
	text, buffer []byte
	// more has the rest, or is nil.
	more      io.Reader
	closeFile func()
	// checking is how long it took to find the body sound, less the longest pause.
	checking time.Duration
	// counted is set if the buffer is only a window.
	counted *lineCounter
	account account
}

// count returns how many lines the whole text has.
func (l *lines) count() int {
	if l.counted == nil {
		l.counted = new(lineCounter)
		_, _ = l.counted.Write(l.buffer) // cannot fail
	}
	return l.counted.lines()
}

func (l *lines) release() {
	if keepBody(l.buffer); l.closeFile != nil {
		l.closeFile()
	}
}

// readLines returns once the whole body has come and is sound: the last line of a cut one could pass for another reading.
func (a *API) readLines(w http.ResponseWriter, r *http.Request, lease *lease, l *lines) (err error) {
	if r.URL.Path == "/api/v2/write" {
		l.buffer, err = a.readBody(w, r, lease)
		l.text = l.buffer
		return err
	}
	var filed sentBody
	body, zipped, err := a.readAsSent(w, r, lease, func(source io.Reader) (err error) {
		filed, err = a.file(source, l)
		return err
	})
	switch {
	case err != nil:
		return err
	case filed != nil:
		return a.unzipInWindows(r.Context(), filed, lease, l)
	case zipped && statedSize(bytes.NewReader(body)) > min(a.limits.bodyBytes, 2*windowBytes):
		return a.unzipInWindows(r.Context(), bytes.NewReader(body), lease, l)
	case zipped:
		defer keepBody(body)
		body, err = a.unzipAll(r.Context(), body, lease)
	}
	l.text, l.buffer = body, body
	return err
}

var errNoFile = errors.New("so large a body needs a file in TMPDIR; nothing was saved, so make room there, or send smaller batches")

// file keeps a body on disk until its lines are released. There is one such at a time.
func (a *API) file(source io.Reader, l *lines) (sentBody, error) {
	if !a.filing.CompareAndSwap(false, true) {
		return nil, errBusy
	}
	file, err := scratch.File()
	if err != nil {
		a.filing.Store(false)
		return nil, fmt.Errorf("%w: %s", errNoFile, err.Error())
	}
	l.closeFile = func() { scratch.Discard(file); a.filing.Store(false) }
	size, err := io.Copy(struct{ io.Writer }{file}, io.LimitReader(source, a.limits.wideBytes()+1)) // its ReadFrom would take a sender's errors for its own
	if _, failed := errors.AsType[*fs.PathError](err); failed {
		return nil, fmt.Errorf("%w: %s", errNoFile, err.Error())
	} else if size > a.limits.wideBytes() {
		return nil, errTooLarge
	}
	return io.NewSectionReader(file, 0, size), err
}

func (a *API) unzipInWindows(ctx context.Context, zipped sentBody, lease *lease, l *lines) error {
	lease.class = flow.Bulk
	if err := lease.grow(windowBytes); err != nil {
		return err
	}
	err := a.unzip(ctx, zipped, lease, func(source io.Reader) error {
		began := time.Now()
		watch := &stallWatch{Reader: source, last: began}
		l.counted = new(lineCounter)
		size, err := io.Copy(l.counted, io.LimitReader(watch, a.limits.wideBytes()+1))
		if l.checking = time.Since(began) - watch.longest; size > a.limits.wideBytes() {
			return errTooLarge
		}
		return err
	})
	if err == nil {
		_, err = zipped.Seek(0, io.SeekStart)
	}
	if err == nil {
		l.buffer = make([]byte, windowBytes)
		l.more, err = gzip.NewReader(zipped)
	}
	return err
}

// fill sees to it that text has a whole line, or all that is left.
func (l *lines) fill(turn *admission.Turn) error {
	if l.more == nil || len(l.text) > len(l.buffer)/2 {
		return nil
	}
	size := copy(l.buffer, l.text)
	for l.more != nil && size < len(l.buffer) {
		n, err := yielding{l.more, turn}.Read(l.buffer[size:])
		if errors.Is(err, io.EOF) {
			l.more = nil
		} else if err != nil {
			return err
		}
		if size += n; size == len(l.buffer) {
			// A line may be longer than the buffer. Enough of it is kept to have it refused.
			size = min(size, bytes.LastIndexByte(l.buffer, '\n')+1+lineproto.TellingBytes)
		}
	}
	l.text = l.buffer[:size]
	return nil
}

func (l *lines) ended() bool { return len(l.text) == 0 && l.more == nil }
