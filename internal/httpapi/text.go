package httpapi

import (
	"errors"
	"io"
	"net/http"

	"meterline/client"
	"meterline/internal/export"
)

// serveText answers with what write produces, on the same terms as points: if a
// partial answer is allowed, the status line waits until it is known to be one.
func (a *API) serveText(w http.ResponseWriter, r *http.Request, format export.Format, memory int, partial bool,
	write func(out io.Writer, partial bool) (rows int64, err error),
) {
	lease, err := a.queries.admit(memory)
	if err != nil {
		unavailable(w, err)
		return
	}
	defer lease.release()

	out := &answer{w: w, contentType: contentTypes[format], timeout: a.readerTimeout}
	if partial {
		held := &heldText{lease: lease, limit: heldPointBytes * a.limits.heldPoints}
		rows, err := write(held, true)
		if gaps, ok := errors.AsType[*client.PartialError](err); ok {
			out.missing = gaps.Missing
		} else if err != nil {
			failRead(w, err)
			return
		}
		if !held.dropped {
			_, err = out.Write(held.text)
			a.conclude(r, out, rows, err)
			return
		}
	}
	rows, err := write(out, len(out.missing) > 0)
	a.conclude(r, out, rows, err)
}

// conclude reports an error in the status line if it still can, and else breaks the connection.
func (a *API) conclude(r *http.Request, out *answer, rows int64, err error) {
	_, partial := errors.AsType[*client.PartialError](err)
	switch {
	case err == nil || partial:
		a.metrics.pointsRead.Add(float64(rows))
	case !out.started:
		failRead(out.w, err)
	default:
		a.metrics.brokenAnswers.Inc()
		if r.Context().Err() == nil {
			a.config.Logger.Warn("answer broken off", "client", r.RemoteAddr, "rows", rows, "error", err)
		}
		// The flush delivers the spoilt ending to those who cannot see a missing last chunk, such as HTTP/1.0 proxies.
		_ = http.NewResponseController(out.w).Flush()
		panic(http.ErrAbortHandler)
	}
}

const heldPointBytes = 16

// heldText keeps an answer while it fits, and then drops all of it.
type heldText struct {
	lease   *lease
	limit   int
	text    []byte
	dropped bool
}

func (h *heldText) Write(p []byte) (int, error) {
	switch {
	case h.dropped:
	case len(h.text)+len(p) <= h.limit && h.lease.grow(len(p)) == nil:
		h.text = append(h.text, p...)
	default:
		_ = h.lease.grow(-len(h.text)) // giving back cannot fail
		h.text, h.dropped = nil, true
	}
	return len(p), nil
}
