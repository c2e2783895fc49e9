package httpapi

import (
	"log/slog"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"
)

// refusalReason says why a whole write was turned away.
type refusalReason string

const (
	refusedToken   refusalReason = "token"
	refusedBucket  refusalReason = "bucket"
	refusedRequest refusalReason = "request"
)

// refusals tells the operator of writes that are turned away whole, since many
// collectors drop them with no more than a line in a log of their own.
type refusals struct {
	logger *slog.Logger
	count  *prometheus.CounterVec
	logs   map[refusalReason]*rate.Sometimes
}

func newRefusals(config Config) *refusals {
	r := &refusals{logger: config.Logger, logs: map[refusalReason]*rate.Sometimes{}}
	r.count = promauto.With(config.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "meterline_http_writes_refused_total", Help: "Writes turned away whole, for their token, their bucket, or a fault in the request.",
	}, []string{"reason"})
	for _, reason := range []refusalReason{refusedToken, refusedBucket, refusedRequest} {
		r.count.WithLabelValues(string(reason)) // an alert sees a rise only from a zero that it has seen
		r.logs[reason] = &rate.Sometimes{Interval: 10 * time.Second}
	}
	return r
}

func (r *refusals) note(reason refusalReason, details ...any) {
	r.count.WithLabelValues(string(reason)).Inc()
	r.logs[reason].Do(func() { r.logger.Warn("refusing writes", append([]any{"reason", reason}, details...)...) })
}

// watchTokens notes the writes that the guard in next turns away.
func (r *refusals) watchTokens(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		recorder := &statusRecorder{w, http.StatusOK}
		next.ServeHTTP(recorder, request)
		if recorder.status == http.StatusUnauthorized || recorder.status == http.StatusForbidden {
			r.note(refusedToken, "from", request.RemoteAddr, "status", recorder.status)
		}
	})
}
