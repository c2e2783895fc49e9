package gateway

import (
	"cmp"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"meterline/internal/sql/sqlerr"
)

// outcomes are by the class of a SQLSTATE. Any other is the statement's own mistake.
var outcomes = map[sqlerr.Code]string{"53": "busy", "54": "past_limit", "57": "canceled", "58": "unavailable", "XX": "internal"}

const succeeded, invalid = "ok", "invalid"

// sqlMetrics are of the PostgreSQL wire. Statements over HTTP count as its requests.
type sqlMetrics struct {
	statements *prometheus.CounterVec
	duration   prometheus.Histogram
}

func newSQLMetrics(registry *prometheus.Registry) sqlMetrics {
	factory := promauto.With(registry)
	m := sqlMetrics{
		statements: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "meterline_sql_statements_total", Help: "Statements on the PostgreSQL wire, by how they ended.",
		}, []string{"outcome"}),
		duration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "meterline_sql_execution_seconds", Help: "Time to run a statement, or the part of it that a client asked for, also if it failed.",
			Buckets: prometheus.ExponentialBuckets(0.001, 4, 11),
		}),
	}
	// An alert sees no increase in a counter that appears with its first event.
	m.statements.WithLabelValues(succeeded)
	m.statements.WithLabelValues(invalid)
	for _, outcome := range outcomes {
		m.statements.WithLabelValues(outcome)
	}
	return m
}

func (m sqlMetrics) Ran(took time.Duration) { m.duration.Observe(took.Seconds()) }

func (m sqlMetrics) Ended(failure *sqlerr.Error) {
	outcome := succeeded
	if failure != nil {
		outcome = cmp.Or(outcomes[failure.Code[:2]], invalid)
	}
	m.statements.WithLabelValues(outcome).Inc()
}
