package httpapi

import (
	"cmp"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"meterline/internal/wire/transport"
)

// refusalReason says why a write was not acknowledged.
type refusalReason string

const (
	refusedToken       refusalReason = "token"
	refusedBucket      refusalReason = "bucket"
	refusedCluster     refusalReason = transport.CauseCluster
	refusedPath        refusalReason = "path"
	refusedRequest     refusalReason = "request"
	refusedUnavailable refusalReason = "unavailable"
	// refusedLines is only logged, since lines have a counter of their own.
	refusedLines refusalReason = "lines"
)

// give names the reason for an answer whose status does not tell it.
func (r refusalReason) give(w http.ResponseWriter) { w.Header().Set(transport.CauseHeader, string(r)) }

// refusals tells the operator of every write that is not acknowledged, since many collectors drop
// it with no more than a line in a log of their own. It goes by the answer, so no way of refusing escapes it.
type refusals struct {
	logger *slog.Logger
	count  *prometheus.CounterVec
	logs   map[refusalReason]*rate.Sometimes
}

const refusalsLogEvery = 10 * time.Second

func newRefusals(config Config) *refusals {
	r := &refusals{logger: config.Logger, logs: map[refusalReason]*rate.Sometimes{refusedLines: {Interval: refusalsLogEvery}}}
	r.count = promauto.With(config.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "meterline_http_writes_refused_total", Help: "Writes that were turned away whole or put off, by reason.",
	}, []string{"reason"})
	for _, reason := range []refusalReason{refusedToken, refusedBucket, refusedCluster, refusedPath, refusedRequest, refusedUnavailable} {
		r.count.WithLabelValues(string(reason)) // an alert sees a rise only from a zero that it has seen
		r.logs[reason] = &rate.Sometimes{Interval: refusalsLogEvery}
	}
	return r
}

// meansToWrite is also true at a wrong address, such as another store's /api/v1/write.
func meansToWrite(r *http.Request) bool {
	return (r.Method == http.MethodPost || r.Method == http.MethodPut) && (r.URL.Path == "/" || strings.Contains(r.URL.Path, "write"))
}

// watch has a request served, and notes it if it was a write that failed.
func (r *refusals) watch(w http.ResponseWriter, request *http.Request, serve http.Handler) {
	if !meansToWrite(request) {
		serve.ServeHTTP(w, request)
		return
	}
	answer := &errorRecorder{statusRecorder: statusRecorder{w, http.StatusOK}}
	if serve.ServeHTTP(answer, request); !answer.failed() {
		return
	}
	reason := answer.reason()
	if reason != refusedLines {
		r.count.WithLabelValues(string(reason)).Inc()
	}
	r.logs[reason].Do(func() {
		r.logger.Warn("refusing writes", "reason", reason, "from", request.RemoteAddr,
			"path", fmt.Sprintf("%.64s", request.URL.Path), "status", answer.status, "error", answer.message())
	})
}

// errorRecorder keeps the body of an error.
type errorRecorder struct {
	statusRecorder
	body []byte
}

func (e *errorRecorder) failed() bool { return e.status >= http.StatusBadRequest }

func (e *errorRecorder) Write(p []byte) (int, error) {
	if e.failed() {
		e.body = append(e.body, p...)
	}
	return e.statusRecorder.Write(p)
}

func (e *errorRecorder) reason() refusalReason {
	byStatus := refusedRequest
	switch e.status {
	case http.StatusUnauthorized, http.StatusForbidden:
		byStatus = refusedToken
	case http.StatusNotFound, http.StatusMethodNotAllowed:
		byStatus = refusedPath
	case http.StatusServiceUnavailable:
		byStatus = refusedUnavailable
	}
	return cmp.Or(refusalReason(e.Header().Get(transport.CauseHeader)), byStatus)
}

// message quotes no line, since readings do not belong in a log that no delete reaches.
func (e *errorRecorder) message() string {
	var body errorBody
	_ = json.Unmarshal(e.body, &body) // every error here is JSON
	if body.RefusedLines > 0 {
		return fmt.Sprintf("%d lines cannot be stored; the answer names them", body.RefusedLines)
	}
	return body.Message
}

var _ transport.Refuser = (*API)(nil)

// Refuse sends a 503 on behalf of the node's port.
func (a *API) Refuse(w http.ResponseWriter, r *http.Request, why error) {
	a.refusals.watch(w, r, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { unavailable(w, why) }))
}

// CountUnread implements transport.Refuser.
func (a *API) CountUnread(write bool) {
	if a.metrics.requests.WithLabelValues("unread", "503").Inc(); write {
		a.refusals.count.WithLabelValues(string(refusedUnavailable)).Inc()
	}
}
