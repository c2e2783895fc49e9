package console

import (
	"net/http"

	"meterline/internal/dataio/params"
	"meterline/internal/wire/transport"
)

// serveFeederTerms takes a list of feeders apart as a query would, so that the page can name the parts that match nothing.
func serveFeederTerms(w http.ResponseWriter, r *http.Request) {
	list := r.URL.Query().Get("feeder")
	if _, err := params.Feeders(list); err != nil {
		transport.Refuse(w, http.StatusBadRequest, "feeder: "+err.Error())
		return
	}
	var answer struct {
		Terms []string `json:"terms"`
	}
	for _, term := range (params.Selection{Feeders: []string{list}}).FeederTerms() {
		answer.Terms = append(answer.Terms, term.Text)
	}
	sendJSON(w, http.StatusOK, answer)
}
