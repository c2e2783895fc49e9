package httpapi

import (
	"net/http"
	"strings"

	"meterline/internal/wire/auth"
)

// A queryHandler turns a request into a plan, or else answers it with a refusal.
type queryHandler func(http.ResponseWriter, *http.Request, *lease) (_ plan, ok bool)

// routeQuery is for all that lets a reader scan the cluster. The plan then obeys its token's limits, the door and the budget of memory.
func (a *API) routeQuery(path, methods string, prepare queryHandler) {
	a.handle(path, methods, auth.Read, true, func(w http.ResponseWriter, r *http.Request) {
		lease := a.queries.lease()
		defer lease.release()
		if p, ok := prepare(w, r, lease); ok {
			a.serveAnswer(w, r, p, lease)
		}
	})
}

// route is for the rest. A test lists what of that a reader can reach.
func (a *API) route(path, methods string, right auth.Right, serve http.HandlerFunc) {
	a.handle(path, methods, right, right == auth.Write, serve)
}

// handle checks the method itself, so that a wrong one gets a JSON error too.
func (a *API) handle(path, methods string, right auth.Right, hasDoor bool, serve http.HandlerFunc) {
	handler := a.config.Guard.Require(right, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for method := range strings.SplitSeq(methods, ", ") {
			if r.Method == method || r.Method == http.MethodHead && method == http.MethodGet {
				serve(w, r)
				return
			}
		}
		w.Header().Set("Allow", methods)
		refuse(w, http.StatusMethodNotAllowed, path+" takes "+methods)
	}))
	a.patterns = append(a.patterns, path)
	a.mux.Handle(path, a.metrics.observe(path, inLine(hasDoor, handler)))
}
