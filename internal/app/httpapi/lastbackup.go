package httpapi

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"meterline/client"
)

var lastBackupDesc = prometheus.NewDesc("meterline_last_backup_timestamp_seconds", "When the cluster's newest whole backup began, or 0 if it has had none.", nil, nil)

// lastBackup gives a scrape what an earlier one had read, so that none waits for a cluster in trouble.
type lastBackup struct {
	db      *client.Client
	running context.Context
	reading rate.Sometimes
	// seconds is nil until a read has succeeded.
	seconds atomic.Pointer[int64]
}

func newLastBackup(running context.Context, db *client.Client) *lastBackup {
	return &lastBackup{db: db, running: running, reading: rate.Sometimes{Interval: 30 * time.Second}}
}

func (b *lastBackup) Describe(out chan<- *prometheus.Desc) { out <- lastBackupDesc }

func (b *lastBackup) Collect(out chan<- prometheus.Metric) {
	b.reading.Do(func() { go b.read() })
	if seconds := b.seconds.Load(); seconds != nil {
		out <- prometheus.MustNewConstMetric(lastBackupDesc, prometheus.GaugeValue, float64(*seconds))
	}
}

func (b *lastBackup) read() {
	if began, err := b.db.LastBackup(b.running); err == nil {
		b.seconds.Store(new(max(began.Unix(), 0)))
	}
}
