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

func (a *API) health(w http.ResponseWriter, _ *http.Request) {
	if a.config.Ready() {
		sendJSON(w, http.StatusOK, health{"meterline", "pass", "ready for queries and writes"})
	} else {
		sendJSON(w, http.StatusServiceUnavailable, health{"meterline", "fail", "this node cannot route requests: it has yet to join its cluster, or is cut off from its peers"})
	}
}

func (a *API) ready(w http.ResponseWriter, _ *http.Request) {
	if a.config.Cleared() {
		sendJSON(w, http.StatusOK, health{"meterline", "pass", "all of this node's seats are cleared"})
	} else {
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
