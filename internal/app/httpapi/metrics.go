package httpapi

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"meterline/internal/base/flow"
)

// metrics take their labels from the fixed set of routes, never from a request.
type metrics struct {
	requests *prometheus.CounterVec
	duration *prometheus.HistogramVec

	pointsWritten, pointsRead, linesRefused, brokenAnswers prometheus.Counter
}

func newMetrics(a *API) *metrics {
	registry := a.config.Metrics
	factory := promauto.With(registry)
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "meterline_http_" + name, Help: help})
	}
	gauge := func(name, help string, labels prometheus.Labels, value func() int) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "meterline_" + name, Help: help, ConstLabels: labels}, func() float64 { return float64(value()) })
	}
	for kind, p := range map[string]*pool{"write": a.writes, "query": a.queries} {
		labels := prometheus.Labels{"kind": kind}
		gauge("http_in_flight_requests", "Requests being served.", labels, func() int { return int(p.requests.Load()) })
		gauge("http_in_flight_bytes", "Memory lent to requests being served.", labels, func() int { return int(p.bytes.Load()) })
	}
	for class, door := range a.doors {
		labels := prometheus.Labels{"class": flow.Class(class).String()}
		gauge("http_places", "Requests that may be served at once.", labels, func() int { places, _ := door.State(); return places })
		gauge("http_waiting_requests", "Requests that wait for a place, or for their refusal.", labels, func() int { _, parked := door.State(); return parked })
	}
	gauge("memory_budget_bytes", "The memory that this node may use, apart from the page cache.", nil, func() int { return int(a.config.Memory) })
	gauge("build_info", "The version of this node.", prometheus.Labels{"version": a.config.Version}, func() int { return 1 })
	gauge("ready", "1 while this node can route requests.", nil, func() int {
		if a.canRoute(context.Background()) {
			return 1
		}
		return 0
	})
	if db := a.config.Client; db != nil {
		gauge("followed_bytes", "Memory that copies of busy feeders take.", nil, func() int { return int(db.Following().Bytes) })
		factory.NewCounterFunc(prometheus.CounterOpts{Name: "meterline_followed_answers_total", Help: "Queries that such a copy has answered."},
			func() float64 { return float64(db.Following().Answers) })
		if a.config.Running != nil {
			registry.MustRegister(newLastBackup(a.config.Running, db))
		}
	}
	// These fail only if the node has registered them already.
	_ = registry.Register(collectors.NewGoCollector())
	_ = registry.Register(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))

	return &metrics{
		requests: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "meterline_http_requests_total", Help: "HTTP requests, by route and status.",
		}, []string{"route", "code"}),
		duration: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "meterline_http_request_duration_seconds", Help: "Time to serve an HTTP request, to its last byte.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 15),
		}, []string{"route"}),
		pointsWritten: counter("points_written_total", "Points acknowledged over HTTP."),
		pointsRead:    counter("points_read_total", "Points returned over HTTP."),
		linesRefused:  counter("lines_refused_total", "Lines of line protocol that could not be stored."),
		brokenAnswers: counter("broken_answers_total", "Answers broken off after their first byte, by either side."),
	}
}

func (m *metrics) observe(route string, next func(*statusRecorder, *http.Request)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		start, recorder := time.Now(), &statusRecorder{w, http.StatusOK}
		defer func() {
			m.requests.WithLabelValues(route, strconv.Itoa(recorder.status)).Inc()
			m.duration.WithLabelValues(route).Observe(time.Since(start).Seconds())
		}()
		next(recorder, r)
	})
}

// statusRecorder, unlike promhttp's, also counts an answer that is broken off.
type statusRecorder struct {
	http.ResponseWriter
	status int
}

func (s *statusRecorder) WriteHeader(status int) {
	s.status = status
	s.ResponseWriter.WriteHeader(status)
}

func (s *statusRecorder) Unwrap() http.ResponseWriter { return s.ResponseWriter }
