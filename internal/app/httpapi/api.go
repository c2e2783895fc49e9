// Package httpapi is what every node and gateway serves over HTTP: InfluxDB's write
// endpoints, streamed queries, health and metrics. It reaches the cluster
// through the ordinary client, so the same promises hold.
package httpapi

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"meterline/client"
	"meterline/internal/app/console"
	"meterline/internal/base/admission"
	"meterline/internal/base/flow"
	"meterline/internal/cluster/setting"
	"meterline/internal/dataio/export"
	"meterline/internal/wire/auth"
)

// Config connects the gateway to its node. Guard, Gate, Memory, Running and IgnoredTags may be left out.
type Config struct {
	Client *client.Client
	// Ready reports whether the node can route requests and hears its peers, and Cleared whether all its seats vote too.
	Ready, Cleared func() bool
	// Reach takes their place in a process with no seat, and reports whether a node answers it.
	Reach   func(context.Context) bool
	Metrics *prometheus.Registry
	Guard   *auth.Guard
	Gate    *admission.Gate
	Memory  admission.Budget
	Logger  *slog.Logger
	Version string
	// Running ends with the node. Until then the lists of buckets and of ignored tags are kept current.
	Running context.Context
	// IgnoredTags is the copy of that list, if the node has one for others too.
	IgnoredTags *setting.Cache[setting.Versioned[[]string]]
}

// API serves the gateway's routes.
type API struct {
	config Config
	mux    *http.ServeMux
	// filing is set while a body is in a file.
	filing atomic.Bool
	// patterns are those of mux.
	patterns []string
	metrics  *metrics
	limits   limits
	// Writes and queries have separate pools, so that neither starves the other.
	writes, queries *pool
	// unread holds the last bytes of answers whose readers have stalled.
	unread *pool
	// info is cached once the node belongs to a cluster, as the tag names never change.
	info        atomic.Pointer[client.Info]
	buckets     *setting.Cache[setting.Versioned[client.Buckets]]
	ignoredTags *setting.Cache[setting.Versioned[[]string]]
	refusals    *refusals
	running     *running
	doors       [flow.Handshake]*admission.Door

	// These are the client's, except in tests.
	lane  func(*client.Query) uint64
	query func(context.Context, client.Query) export.Rows
	save  func(context.Context, *client.Batch) error
}

// New registers the gateway's metrics and returns its handler.
func New(config Config) *API { return newAPI(config, defaultLimits) }

func newAPI(config Config, l limits) *API {
	config.Gate, config.Memory = cmp.Or(config.Gate, admission.NewGate()), cmp.Or(config.Memory, admission.DefaultBudget())
	a := &API{
		config: config, mux: http.NewServeMux(), limits: l,
		writes:      &pool{limit: int64(config.Memory.HTTPWrites())},
		queries:     &pool{limit: int64(config.Memory.HTTPQueries())},
		unread:      &pool{limit: int64(config.Memory.HTTPUnread())},
		lane:        config.Client.Lane,
		query:       func(ctx context.Context, q client.Query) export.Rows { return config.Client.Query(ctx, q) },
		save:        config.Client.WriteBatch,
		buckets:     config.Client.BucketsCache(),
		ignoredTags: cmp.Or(config.IgnoredTags, config.Client.IgnoredTagsCache()),
		refusals:    newRefusals(config), running: newRunning(config.Logger),
	}
	for class := range flow.Handshake {
		a.doors[class] = admission.NewDoor(class)
	}
	a.metrics = newMetrics(a)
	if config.Running != nil {
		go setting.KeepCurrent(config.Running, config.Client.WithRulesOfLines, a.buckets, a.ignoredTags)
	}
	metricsPage := promhttp.HandlerFor(config.Metrics, promhttp.HandlerOpts{MaxRequestsInFlight: 4, ErrorHandling: promhttp.ContinueOnError})

	for _, path := range []string{"/write", "/api/v2/write", "/api/v3/write_lp"} {
		a.route(path, "POST", auth.Write, a.write)
	}
	a.route("/query", "GET, POST", auth.Any, a.influxQuery)
	a.route("/ping", "GET", auth.None, a.ping)
	a.route("/health", "GET", auth.None, a.health)
	a.route("/ready", "GET", auth.None, a.ready)
	a.route("DELETE /v1/points", "DELETE", auth.Admin, a.whileSenderWaits(smallBody, a.deletePoints))
	a.routeQuery("/v1/points", "GET, POST, DELETE", a.read(a.points))
	a.routeQuery("/v1/summary", "GET, POST", a.read(a.summary))
	a.routeQuery("/v1/attributes", "GET, POST", a.read(a.attributes))
	a.route("POST /v1/attributes", "POST", auth.Admin, a.whileSenderWaits(attributesBody, a.postAttributes))
	a.routeQuery("/v1/changes", "GET, POST", a.changes)
	for _, level := range []client.Level{client.Feeders, client.Meters, client.Channels} {
		a.routeQuery("/v1/"+string(level), "GET", a.read(a.list(level)))
	}
	a.route("/v1/status", "GET", auth.Read, a.status)
	a.route("/v1/nodes", "GET", auth.Read, a.nodes)
	a.route("/v1/queries", "GET, DELETE", auth.Admin, a.orAtGateway(a.running.list))
	a.route("DELETE /v1/queries", "DELETE", auth.Admin, a.orAtGateway(a.running.cancel))
	a.route("/v1/gateways", "PUT", auth.Gateway, a.running.noteGateway)
	a.route("/v1/balance", "GET, PUT", auth.Read, a.getBalance)
	a.route("PUT /v1/balance", "PUT", auth.Admin, a.whileSenderWaits(smallBody, a.putBalance))
	a.route("/v1/buckets", "GET, PUT", auth.Read, a.getBuckets)
	a.route("PUT /v1/buckets", "PUT", auth.Admin, a.whileSenderWaits(smallBody, a.putBuckets))
	a.route("/v1/retention", "GET, PUT", auth.Read, a.getRetention)
	a.route("PUT /v1/retention", "PUT", auth.Admin, a.whileSenderWaits(smallBody, a.putRetention))
	a.routeDeclarations()
	a.route("/v1/purge", "GET", auth.Admin, a.purge)
	a.route("/v1/backup", "POST", auth.Admin, a.whileSenderWaits(smallBody, withStorage(a.backup)))
	a.route("/v1/backup/list", "POST", auth.Admin, a.withBody(smallBody, withStorage(listBackups)))
	a.route("/v1/backup/verify", "POST", auth.Admin, a.withBody(smallBody, withStorage(a.verifyBackup)))
	a.route("/v1/restore", "POST", auth.Admin, a.whileSenderWaits(smallBody, withStorage(a.restore)))
	a.route("/metrics", "GET", auth.Read, metricsPage.ServeHTTP)
	console.Register(config.Client, a.route)
	a.route("/debug/pprof/", "GET", auth.Admin, pprof.Index)
	a.route("/debug/pprof/goroutine", "GET", auth.Admin, goroutineProfile)
	a.route("/debug/pprof/profile", "GET", auth.Admin, pprof.Profile)
	a.route("/debug/pprof/trace", "GET", auth.Admin, pprof.Trace)
	a.mux.Handle("/", a.metrics.observe("other", inLine(false, http.HandlerFunc(notFound))))
	return a
}

func (a *API) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	// A body has this long to arrive, whether a handler reads it or the server
	// discards it. With no body, a deadline would only cancel a long query.
	if r.ContentLength != 0 {
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(a.limits.slowPeer))
	}
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	timed := &timedWriter{ResponseWriter: w, slowPeer: a.limits.slowPeer}
	a.refusals.watch(timed, r, a.mux)
	timed.renew() // for what net/http still holds
}

// timedWriter gives the reader so long for each write, unless the handler sets the deadlines itself.
type timedWriter struct {
	http.ResponseWriter
	slowPeer time.Duration
	own      bool
}

func (t *timedWriter) renew() {
	if !t.own {
		_ = http.NewResponseController(t.ResponseWriter).SetWriteDeadline(time.Now().Add(t.slowPeer))
	}
}

func (t *timedWriter) Write(p []byte) (int, error) {
	t.renew()
	return t.ResponseWriter.Write(p)
}

func (t *timedWriter) SetWriteDeadline(deadline time.Time) error {
	t.own = true
	return http.NewResponseController(t.ResponseWriter).SetWriteDeadline(deadline)
}

func (t *timedWriter) Unwrap() http.ResponseWriter { return t.ResponseWriter }

func notFound(w http.ResponseWriter, _ *http.Request) {
	refuse(w, http.StatusNotFound, "no such path; this node serves /write, /api/v2/write, /api/v3/write_lp, /v1/points, /v1/summary, /v1/changes, /v1/attributes, /v1/feeders, /v1/meters, /v1/channels, /v1/status, /v1/nodes, /v1/queries, /v1/balance, /v1/buckets, /v1/declarations, /v1/backup, /v1/restore, /v1/retention, /v1/purge, /health, /ready and /metrics")
}
