package server

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"meterline/internal/base/flow"
	"meterline/internal/node"
	"meterline/internal/wire/protocol"
)

// metrics has no label that grows with the cluster or its data.
type metrics struct {
	registry *prometheus.Registry

	pointsWritten, pointsRead, scans, follows, offers prometheus.Counter
	searches, packets, bytesCopied, diskFailures      prometheus.Counter
	parcels, carried, followPauses, scanPauses        prometheus.Counter
	idle                                              prometheus.Gauge
	followSeconds, syncSeconds                        prometheus.Histogram
	offerSeconds, listingSeconds                      *prometheus.HistogramVec
	returned, adds, doubts                            *prometheus.CounterVec
	badMessage                                        rate.Sometimes
}

func newMetrics(s *server) *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), nodeCollector{s})
	factory := promauto.With(registry)
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Namespace: "meterline", Name: name, Help: help})
	}
	refused := func(name, help string, classes ...flow.Class) {
		factory.NewCounterFunc(prometheus.CounterOpts{Namespace: "meterline", Name: name, Help: help}, func() (total float64) {
			for _, class := range classes {
				total += float64(s.gate.Refused(class))
			}
			return total
		})
	}
	refused("scans_refused_total", "Scans, searches and copies that were told that the node is busy.", flow.Small, flow.Scan, flow.Bulk)
	refused("writes_refused_total", "Writes that were told that the node is busy.", flow.Write)
	factory.NewCounterFunc(prometheus.CounterOpts{
		Namespace: "meterline", Name: "peer_messages_dropped_total", Help: "Envelopes that were too large, or were lost to a full queue or a failed connection.",
	}, func() float64 { return float64(s.mesh.Dropped()) })
	return &metrics{
		registry:      registry,
		pointsWritten: counter("points_written_total", "Points that this node acknowledged as a leader."),
		offers:        counter("gathered_offers_total", "Parts of scattered writes that this node was offered as a gatherer."),
		parcels:       counter("parcels_total", "Calls that brought this node, as a courier or a gatherer, many requests of scattered writes."),
		carried:       counter("carried_requests_total", "Requests of scattered writes that this node was given as a courier."),
		pointsRead:    counter("points_read_total", "Points in the blocks that this node sent to readers."),
		scans:         counter("scans_total", "Scans that this node answered."),
		scanPauses:    counter("scan_pause_seconds_total", "Time for which this node asked their clients to send no other."),
		follows:       counter("follows_total", "Calls from clients that keep copies, for what has been written since."),
		followPauses:  counter("follow_pause_seconds_total", "Time for which this node asked those clients to make no other."),
		searches:      counter("searches_total", "Hops of clients' tree searches that reached this node."),
		packets:       counter("peer_messages_total", "Envelopes sent to other nodes."),
		bytesCopied:   counter("repair_bytes_total", "Bytes of history copied from other nodes."),
		diskFailures:  counter("disk_failures_total", "Disk errors that took this node's seats out."),
		idle:          factory.NewGauge(prometheus.GaugeOpts{Namespace: "meterline", Name: "idle_share", Help: "Share of the cores that nothing has lately used."}),
		followSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Namespace: "meterline", Name: "follow_seconds", Help: "Time until this node answered a client that keeps copies.",
			Buckets: prometheus.ExponentialBuckets(0.005, 2, 8),
		}),
		syncSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Namespace: "meterline", Name: "log_sync_seconds", Help: "Time to write and sync the log.",
			Buckets: prometheus.ExponentialBuckets(0.0001, 4, 9),
		}),
		offerSeconds: factory.NewHistogramVec(prometheus.HistogramOpts{
			Namespace: "meterline", Name: "gathered_offer_seconds", Help: "Time until this node answered an offer, by what became of its points.",
			Buckets: prometheus.ExponentialBuckets(0.025, 2, 8),
		}, []string{"outcome"}),
		listingSeconds: factory.NewHistogramVec(prometheus.HistogramOpts{
			Namespace: "meterline", Name: "gathered_listing_seconds", Help: "Time until this node answered an offer of directory entries, by what became of them.",
			Buckets: prometheus.ExponentialBuckets(0.025, 2, 8),
		}, []string{"outcome"}),
		returned: factory.NewCounterVec(prometheus.CounterOpts{
			Namespace: "meterline", Name: "gathered_pieces_returned_total", Help: "Pieces of which, as a gatherer, this node did not get all points saved at once.",
		}, []string{"why"}),
		adds: factory.NewCounterVec(prometheus.CounterOpts{
			Namespace: "meterline", Name: "gathered_adds_total", Help: "Readings that this node was offered as a gatherer, by what it answered.",
		}, []string{"fate"}),
		doubts: factory.NewCounterVec(prometheus.CounterOpts{
			Namespace: "meterline", Name: "doubted_pieces_total", Help: "Pieces that a gatherer may have saved, and that this node has settled as their leader.",
		}, []string{"outcome"}),
		badMessage: rate.Sometimes{Interval: time.Minute},
	}
}

var doubtOutcomes = map[protocol.Code]string{protocol.OK: "saved", protocol.Differs: "corrected", protocol.OldEra: "deleted"}

func (m *metrics) countDoubts(request *protocol.WriteRequest, reply *protocol.WriteReply) {
	for i := range request.Pieces {
		if adds, _ := request.Pieces[i].Adds.Get(); adds.InDoubt {
			if outcome, settled := doubtOutcomes[reply.Results[i].Fault.Code]; settled {
				m.doubts.WithLabelValues(outcome).Inc()
			}
		}
	}
}

// nodeCollector reads the node's state when it is scraped.
type nodeCollector struct{ *server }

// Describe sends nothing, which lets Collect send nothing while the node is stopped.
func (nodeCollector) Describe(chan<- *prometheus.Desc) {}

func (c nodeCollector) Collect(out chan<- prometheus.Metric) {
	r := c.current.Load()
	if r == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	// Whoever asks may run the loop's turn. Prometheus would recover from a panic there, and leave the loop stuck.
	answer := make(chan []prometheus.Metric)
	go func() {
		gauges, _ := ask(ctx, r, func() []prometheus.Metric { return nodeGauges(r.node) })
		answer <- gauges
	}()
	for _, gauge := range <-answer {
		out <- gauge
	}
}

func nodeGauges(n *node.Node) []prometheus.Metric {
	var gauges []prometheus.Metric
	add := func(name, help string, value int64) {
		desc := prometheus.NewDesc("meterline_"+name, help, nil, nil)
		gauges = append(gauges, prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, float64(value)))
	}
	machine := n.Machine()
	var full int64
	if machine.Full {
		full = 1
	}
	add("seats", "Seats on this node.", int64(machine.Seats))
	add("keeper_seats", "Seats on this node that store points.", int64(machine.Keeps))
	add("leader_seats", "Ranges that this node leads.", int64(machine.Leads))
	add("unchecked_seats", "Keepers on this node that have yet to read their files since its start.", int64(n.Unchecked()))
	add("partners", "Live nodes that share a range with this one.", int64(machine.Partners))
	add("disk_full", "1 while this node refuses writes for lack of space.", full)
	add("segment_index_bytes", "Memory of the cached tables of segment files.", n.Stores.IndexBytes())
	add("segment_bytes", "Bytes of segment files on this node.", n.Stores.DiskBytes())
	add("head_bytes", "Memory that unflushed points take on this node.", n.Stores.HeadBytes())
	add("excerpt_bytes", "Memory that ready answers to busy queries take on this node.", n.Stores.ExcerptBytes())
	add("log_bytes", "Bytes of log files on this node.", n.Log.DiskBytes())
	if reply := n.Status(); reply.Fault.Code == 0 {
		add("cluster_nodes", "Live nodes in the cluster.", int64(reply.Status.Nodes))
		add("cluster_version", "The cluster's version.", int64(reply.Status.Version))
		add("cluster_nodes_upgraded", "Nodes whose program speaks a later version than the cluster's.", int64(reply.Status.NodesUpgraded))
		add("cluster_ranges", "Ranges in the cluster.", int64(reply.Status.Ranges))
		add("cluster_ranges_under_replicated", "Ranges short of live seats or whole keepers.", int64(reply.Status.RangesUnderReplicated))
		add("cluster_ranges_unchecked", "Ranges that lack only the check of some files.", int64(reply.Status.RangesUnchecked))
		add("cluster_ranges_unavailable", "Ranges that cannot serve.", int64(reply.Status.RangesUnavailable))
		add("cluster_ranges_partial", "Ranges that may lack points after an accepted loss or an incomplete restore.", int64(reply.Status.RangesPartial))
	}
	return gauges
}
