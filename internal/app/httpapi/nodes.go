package httpapi

import "net/http"

func (a *API) nodes(w http.ResponseWriter, r *http.Request) {
	if nodes, err := a.config.Client.Nodes(r.Context()); err != nil {
		unavailable(w, err)
	} else {
		sendJSON(w, http.StatusOK, nodes)
	}
}
