package httpapi

import (
	"context"
	"net/http"
)

// health has the shape that InfluxDB's clients expect.
type health struct {
	Name    string `json:"name"`
	Status  string `json:"status"`
	Message string `json:"message"`
}

func (a *API) canRoute(ctx context.Context) bool {
	if a.config.Reach != nil {
		return a.config.Reach(ctx)
	}
	return a.config.Ready()
}

func (a *API) health(w http.ResponseWriter, r *http.Request) {
	switch {
	case a.canRoute(r.Context()):
		sendJSON(w, http.StatusOK, health{"meterline", "pass", "ready for queries and writes"})
	case a.config.Reach != nil:
		sendJSON(w, http.StatusServiceUnavailable, health{"meterline", "fail", "no node of the cluster answers this gateway; its log says why"})
	default:
		sendJSON(w, http.StatusServiceUnavailable, health{"meterline", "fail", "this node cannot route requests: it has yet to join its cluster, or is cut off from its peers"})
	}
}

func (a *API) ready(w http.ResponseWriter, r *http.Request) {
	switch {
	case a.config.Reach != nil:
		a.health(w, r)
	case a.config.Cleared():
		sendJSON(w, http.StatusOK, health{"meterline", "pass", "all of this node's seats are cleared"})
	default:
		sendJSON(w, http.StatusServiceUnavailable, health{"meterline", "fail", "this node is stopping, or its seats are not all cleared; restart no other yet"})
	}
}

func (a *API) status(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), a.limits.patience)
	defer cancel()
	status, err := a.config.Client.Status(ctx)
	if err != nil {
		unavailable(w, err)
		return
	}
	sendJSON(w, http.StatusOK, status)
}
