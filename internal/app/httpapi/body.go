package httpapi

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"

	"meterline/internal/base/admission"
	"meterline/internal/base/flow"
)

const (
	// drainedBodies is how many times the size limit is read and dropped, so that a sender can finish and see its 413.
	drainedBodies = 4
	// firstBodyBytes is all that a sender can hold by stalling at the start.
	firstBodyBytes = 64<<10 - 1
	// maxZipRatio is the most that gzip can shrink anything by.
	maxZipRatio = 1032
	// maxSpareBody is the largest body whose memory is used again.
	maxSpareBody = 1 << 20
)

var (
	errTooLarge   = errors.New("too large")
	errNoLength   = errors.New("the body needs a Content-Length, or chunks over HTTP/1.1; nothing was saved")
	errNotArrived = errors.New("the body did not arrive whole")
	errEncoding   = errors.New("the Content-Encoding must be gzip or identity")

	spareBodies sync.Pool
	spareGzip   = sync.Pool{New: func() any { return new(gzip.Reader) }}
)

// readBody returns all of a body, unzipped.
func (a *API) readBody(w http.ResponseWriter, r *http.Request, lease *lease) ([]byte, error) {
	body, zipped, err := a.readAsSent(w, r, lease, nil)
	if err != nil || !zipped {
		return body, err
	}
	defer keepBody(body)
	return a.unzipAll(r.Context(), body, lease)
}

// readAsSent has overflow, if it is set, take a zipped body that is too large, and then returns none.
func (a *API) readAsSent(w http.ResponseWriter, r *http.Request, lease *lease, overflow func(io.Reader) error) (body []byte, zipped bool, err error) {
	encoding := strings.ToLower(strings.Join(r.Header.Values("Content-Encoding"), ","))
	zipped = encoding == "gzip" || encoding == "x-gzip"
	if !zipped || r.ContentLength > a.limits.wideBytes() {
		overflow = nil
	}
	switch {
	case r.ContentLength > int64(a.limits.bodyBytes) && overflow == nil:
		return nil, false, errTooLarge
	case !zipped && encoding != "" && encoding != "identity":
		return nil, false, errEncoding
	case r.Method == http.MethodPost && r.ContentLength == 0 && r.Header.Get("Content-Length") == "":
		return nil, false, errNoLength // net/http would give an empty body, whatever was sent
	}
	body, err = a.receive(r, lease, overflow)
	if _, failed := errors.AsType[net.Error](err); failed || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, false, fmt.Errorf("%w in %v, and nothing was saved: %w", errNotArrived, a.limits.slowPeer, err)
	} else if err != nil {
		return nil, false, err
	}
	// The body's deadline would cancel a long request.
	_ = http.NewResponseController(w).SetReadDeadline(time.Time{})
	return body, zipped && len(body) > 0, nil
}

func (a *API) unzipAll(ctx context.Context, zipped []byte, lease *lease) (text []byte, err error) {
	err = a.unzip(ctx, bytes.NewReader(zipped), lease, func(source io.Reader) (err error) {
		text, err = a.readAll(source, statedSize(bytes.NewReader(zipped)), -1, lease)
		return err
	})
	return text, err
}

// sentBody is in memory or in a file.
type sentBody interface {
	io.ReadSeeker
	io.ReaderAt
	Size() int64
}

// unzip takes a turn only now that the bytes are here.
func (a *API) unzip(ctx context.Context, zipped sentBody, lease *lease, read func(io.Reader) error) (err error) {
	a.inTurn(ctx, lease, func(_ context.Context, turn *admission.Turn) {
		source := spareGzip.Get().(*gzip.Reader)
		defer spareGzip.Put(source)
		if err = source.Reset(zipped); err == nil {
			err = read(yielding{source, turn})
		}
	})
	return err
}

// statedSize is the size that a stream ends with, which a sender gains nothing by misstating.
func statedSize(zipped sentBody) int {
	var end [4]byte
	_, _ = zipped.ReadAt(end[:], zipped.Size()-4) // unzipping finds any fault
	return min(int(binary.LittleEndian.Uint32(end[:])), maxZipRatio*int(zipped.Size()))
}

// receive keeps no place at the door for a sender who is slow.
func (a *API) receive(r *http.Request, lease *lease, overflow func(io.Reader) error) ([]byte, error) {
	aside := make(chan struct{})
	slow := time.AfterFunc(flow.Silence, func() { lease.pass.StandAside(); close(aside) })
	arrival := &stallWatch{Reader: r.Body, last: time.Now()}
	body, err := a.readOrOverflow(arrival, int(r.ContentLength), lease, overflow)
	if err == nil && a.hasStalled(r, arrival) {
		err = errRequestStalled
	}
	if !slow.Stop() {
		if <-aside; err == nil && lease.pass.Resume(r.Context(), time.Now().Add(a.savingTime())) != nil {
			err = errBusy
		}
	}
	return body, err
}

// readOrOverflow leaves most of the pool for saving the body, and for other writes. If overflow refuses it unread, it may yet fit.
func (a *API) readOrOverflow(source io.Reader, length int, lease *lease, overflow func(io.Reader) error) ([]byte, error) {
	read := func(source io.Reader, most int) ([]byte, error) {
		if length >= 0 {
			most = min(most, length)
		}
		return a.readAll(source, min(length, firstBodyBytes), most, lease)
	}
	if overflow == nil {
		return read(source, a.limits.bodyBytes)
	}
	held := lease.bytes
	body, err := read(source, min(a.limits.bodyBytes, int(lease.pool.limit/4)))
	if !errors.Is(err, errTooLarge) {
		return body, err
	}
	head := bytes.NewReader(body)
	refusal := overflow(io.MultiReader(head, source))
	_ = lease.grow(int(held - lease.bytes)) // giving back cannot fail
	if refusal == nil || head.Len() < len(body) {
		return nil, refusal
	}
	if body, err = read(io.MultiReader(head, source), a.limits.bodyBytes); errors.Is(err, errTooLarge) {
		err = refusal
	}
	return body, err
}

// yielding is a reader that works, and never waits.
type yielding struct {
	io.Reader
	turn *admission.Turn
}

func (y yielding) Read(p []byte) (int, error) {
	y.turn.Yield()
	return y.Reader.Read(p)
}

// readAll takes memory for the likely size, and then as bytes arrive. With errTooLarge it returns what it has read.
func (a *API) readAll(source io.Reader, likely, expected int, lease *lease) ([]byte, error) {
	if expected < 0 {
		expected = a.limits.bodyBytes
	}
	var body []byte
	for {
		if len(body) == cap(body) {
			// One byte more than expected leaves room to find the end.
			size := min(max(4*len(body), likely+1, 4<<10), expected+1)
			if size > maxSpareBody+1 {
				lease.class = flow.Bulk
			}
			if size < maxSpareBody {
				size = 1 << bits.Len(uint(size-1)) // so that it suits later bodies too
			}
			room := spareBody(size)
			if err := lease.grow(max(size, cap(room)) - len(body)); err != nil {
				return nil, err
			}
			if room == nil {
				room = make([]byte, 0, size)
			}
			body = append(room, body...)
		}
		n, err := source.Read(body[len(body):cap(body)])
		switch body = body[:len(body)+n]; {
		case len(body) > expected:
			return body, errTooLarge
		case errors.Is(err, io.EOF):
			return body, nil
		case err != nil:
			return nil, err
		}
	}
}

// spareBody returns an earlier request's memory if that is not far over the size, or nil.
func spareBody(size int) []byte {
	spare, _ := spareBodies.Get().(*[]byte)
	if spare == nil || cap(*spare) < size {
		return nil
	}
	if cap(*spare) > 4*size {
		spareBodies.Put(spare)
		return nil
	}
	return (*spare)[:0]
}

// keepBody offers a body's memory to later requests.
func keepBody(body []byte) {
	if cap(body) <= maxSpareBody {
		spareBodies.Put(&body)
	}
}

// refuseBody asks for the body again unless the sender is plainly at fault.
func (a *API) refuseBody(w http.ResponseWriter, r *http.Request, err error) {
	unsent := r.ContentLength > int64(a.limits.bodyBytes) && r.Header.Get("Expect") != ""
	if errors.Is(err, errTooLarge) && !unsent || errors.Is(err, errNoFile) {
		a.drain(r)
	}
	switch {
	case errors.Is(err, errTooLarge):
		refuse(w, http.StatusRequestEntityTooLarge, fmt.Sprintf("the body is over %d bytes, counted after decompression; nothing was saved, so send it in smaller batches", a.limits.bodyBytes))
	case errors.Is(err, errEncoding):
		refuse(w, http.StatusUnsupportedMediaType, err.Error())
	case errors.Is(err, errNoLength):
		refuse(w, http.StatusLengthRequired, err.Error())
	case errors.Is(err, errNotArrived), errors.Is(err, errRequestStalled), errors.Is(err, errBusy), errors.Is(err, errNoFile):
		unavailable(w, err)
	default:
		refuse(w, http.StatusBadRequest, fmt.Sprintf("the body is damaged or cut short, and nothing was saved: %v", err))
	}
}

// drain drops the rest of a refused body. Closing on a sender in mid-body resets the connection, and it never sees the refusal.
func (a *API) drain(r *http.Request) {
	_, _ = io.CopyN(io.Discard, r.Body, drainedBodies*int64(a.limits.bodyBytes))
}
