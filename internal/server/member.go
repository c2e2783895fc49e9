package server

import (
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"meterline/internal/transport"
)

// member is the transport.Member of a node. It outlives the node's starts, so a process serves one cluster at most.
type member struct {
	logger   *slog.Logger
	identity atomic.Pointer[transport.Identity]
	warning  rate.Sometimes
}

func newMember(logger *slog.Logger) *member {
	m := &member{logger: logger, warning: rate.Sometimes{Interval: time.Minute}}
	m.identity.Store(new(transport.Identity))
	return m
}

func (m *member) joined(cluster string) { m.identity.Store(&transport.Identity{Cluster: cluster}) }

func (m *member) Identity() transport.Identity { return *m.identity.Load() }

func (m *member) Recognize(other transport.Identity) error {
	err := m.Identity().Check(other)
	if err != nil {
		m.warning.Do(func() {
			m.logger.Error("turning away a node or client of another cluster; check --join and --dir", "error", err)
		})
	}
	return err
}
