package httpapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"meterline/internal/wire/auth"
	"meterline/internal/wire/transport"
)

const (
	// slowQuery is the time from which a query is logged, and maxQueryText how much of it is shown.
	slowQuery, maxQueryText = 5 * time.Second, 1000
	// gatewayLife is how long a node names a gateway that has announced itself.
	gatewayLife = 10 * time.Second
	maxGateways = 4096
)

// stopped is why a query was ended on purpose, so that it should not simply be sent again.
type stopped string

func (s stopped) Error() string { return string(s) }
func (stopped) Unwrap() error   { return context.Canceled }

func wasStopped(err error) bool {
	_, was := errors.AsType[stopped](err)
	return was
}

// Queries is the answer to GET /v1/queries.
type Queries struct {
	Queries []RunningQuery `json:"queries"`
	// Gateways have lately been in touch with this node, and run queries of their own.
	Gateways []string `json:"gateways"`
}

// RunningQuery is one that has been let in, and has yet to end.
type RunningQuery struct {
	ID      string  `json:"id"`
	Token   string  `json:"token"`
	Seconds float64 `json:"seconds"`
	Text    string  `json:"text"`
}

// subject is what a query asks: a statement, or else an address.
type subject struct {
	statement string
	address   *url.URL
}

func (s subject) String() string {
	if s.statement != "" || s.address == nil {
		return fmt.Sprintf("%.*s", maxQueryText, s.statement)
	}
	values := s.address.Query()
	for _, name := range loginParameters {
		values.Del(name)
	}
	text, _ := url.QueryUnescape(values.Encode()) // it has just been escaped
	return fmt.Sprintf("%s?%.*s", s.address.Path, maxQueryText, text)
}

// running lists this process's queries.
type running struct {
	logger  *slog.Logger
	slowLog *rate.Limiter

	mu       sync.Mutex
	queries  map[uint64]runningQuery
	gateways map[string]time.Time
}

type runningQuery struct {
	subject
	token  string
	began  time.Time
	cancel context.CancelCauseFunc
	// overtime is nil if its token has no limit of time.
	overtime *time.Timer
}

func newRunning(logger *slog.Logger) *running {
	return &running{logger: logger, slowLog: rate.NewLimiter(1, 10), queries: map[uint64]runningQuery{}, gateways: map[string]time.Time{}}
}

// begin returns an id that no other process is likely to use, for end.
func (r *running) begin(ctx context.Context, s subject, limit time.Duration, cancel context.CancelCauseFunc) (id uint64) {
	q := runningQuery{subject: s, token: auth.NameIn(ctx), began: time.Now(), cancel: cancel}
	if limit > 0 {
		q.overtime = time.AfterFunc(limit, func() { cancel(stopped(fmt.Sprint("the query has passed its token's time limit of ", limit))) })
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for taken := true; taken; _, taken = r.queries[id] {
		id = rand.Uint64N(1 << 48)
	}
	r.queries[id] = q
	return id
}

func (r *running) end(id uint64) {
	r.mu.Lock()
	q := r.queries[id]
	delete(r.queries, id)
	r.mu.Unlock()
	if q.overtime != nil {
		q.overtime.Stop()
	}
	if took := time.Since(q.began); took >= slowQuery && r.slowLog.Allow() {
		r.logger.Info("slow query", "token", q.token, "took", took.Round(time.Millisecond), "query", q.String())
	}
}

func (r *running) list(w http.ResponseWriter, _ *http.Request) {
	r.mu.Lock()
	r.forgetGateways()
	queries, reply := maps.Clone(r.queries), Queries{[]RunningQuery{}, slices.AppendSeq([]string{}, maps.Keys(r.gateways))}
	r.mu.Unlock()
	for id, q := range queries {
		reply.Queries = append(reply.Queries, RunningQuery{fmt.Sprintf("%012x", id), q.token, time.Since(q.began).Round(time.Millisecond).Seconds(), q.String()})
	}
	slices.SortFunc(reply.Queries, func(a, b RunningQuery) int { return cmp.Compare(b.Seconds, a.Seconds) })
	sendJSON(w, http.StatusOK, reply)
}

func (r *running) cancel(w http.ResponseWriter, request *http.Request) {
	f, err := parseForm(request.URL.RawQuery, nil, "id")
	id, wrong := strconv.ParseUint(f.Get("id"), 16, 64)
	if err != nil || wrong != nil {
		refuse(w, http.StatusBadRequest, "give id, as GET /v1/queries shows it, and nothing else")
		return
	}
	r.mu.Lock()
	q, found := r.queries[id]
	r.mu.Unlock()
	if !found {
		refuse(w, http.StatusNotFound, "no such query is running here")
		return
	}
	q.cancel(stopped("an admin has cancelled the query"))
	w.WriteHeader(http.StatusNoContent)
}

// orAtGateway passes on a request that names one of this node's gateways, so that an admin's token need not go there.
func (a *API) orAtGateway(here http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		values := r.URL.Query()
		gateway := values.Get("gateway")
		if gateway == "" {
			here(w, r)
			return
		} else if !a.running.knows(gateway) {
			refuse(w, http.StatusBadRequest, "no such gateway has lately been in touch with this node")
			return
		}
		var list any
		if values.Del("gateway"); r.Method == http.MethodGet {
			list = new(Queries)
		}
		ctx, cancel := context.WithTimeout(r.Context(), a.limits.patience)
		defer cancel()
		switch err := a.config.Guard.ForGateways().Request(ctx, r.Method, gateway, r.URL.Path+"?"+values.Encode(), list); {
		case errors.Is(err, transport.ErrNotFound):
			refuse(w, http.StatusNotFound, "no such query is running there")
		case err != nil:
			unavailable(w, err)
		case list != nil:
			sendJSON(w, http.StatusOK, list)
		default:
			w.WriteHeader(http.StatusNoContent)
		}
	}
}

func (r *running) knows(gateway string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, known := r.gateways[gateway]
	return known
}

// noteGateway takes a gateway's word for its port. Its host is the one it calls from, unless it listens on one that others can reach.
func (r *running) noteGateway(w http.ResponseWriter, request *http.Request) {
	listen, err := netip.ParseAddrPort(request.URL.Query().Get("listen"))
	from, fromErr := netip.ParseAddrPort(request.RemoteAddr)
	if err = cmp.Or(err, fromErr); err != nil {
		refuse(w, http.StatusBadRequest, err.Error())
		return
	}
	if host := listen.Addr(); host.IsUnspecified() || host.IsLoopback() && !from.Addr().IsLoopback() {
		listen = netip.AddrPortFrom(from.Addr(), listen.Port())
	}
	r.mu.Lock()
	if r.forgetGateways(); len(r.gateways) < maxGateways {
		r.gateways[listen.String()] = time.Now()
	}
	r.mu.Unlock()
	w.WriteHeader(http.StatusNoContent)
}

func (r *running) forgetGateways() {
	maps.DeleteFunc(r.gateways, func(_ string, heard time.Time) bool { return time.Since(heard) > gatewayLife })
}
