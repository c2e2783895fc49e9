package httpapi

import (
	"encoding/json"
	"errors"
	"net/http"
	"strings"

	"meterline/client"
	"meterline/internal/dataio/lineproto"
	"meterline/internal/sql/sqlerr"
)

// errorBody suits all versions of InfluxDB's clients: the second reads Code and Message, the others Error.
type errorBody struct {
	Code    string `json:"code"`
	Message string `json:"message"`
	Error   string `json:"error"`

	RefusedLines int                 `json:"refused_lines,omitempty"`
	Lines        []lineproto.Refusal `json:"lines,omitempty"`
	// UnsavedLines, if any, are all that a write which has failed need send again.
	UnsavedLines lineRuns `json:"unsaved_lines,omitempty"`
	// Points is how many a request that lacks consent would remove.
	Points *int64 `json:"points,omitempty"`
	// Yes is the consent that it is to be sent again with.
	Yes string `json:"yes,omitempty"`
}

var errorCodes = map[int]string{
	http.StatusBadRequest:            "invalid",
	http.StatusNotFound:              "not found",
	http.StatusMethodNotAllowed:      "method not allowed",
	http.StatusConflict:              "conflict",
	http.StatusGone:                  "gone",
	http.StatusLengthRequired:        "length required",
	http.StatusRequestEntityTooLarge: "request too large",
	http.StatusUnsupportedMediaType:  "unsupported media type",
	http.StatusServiceUnavailable:    "unavailable",
}

func newErrorBody(status int, message string) errorBody {
	return errorBody{Code: errorCodes[status], Message: message, Error: message}
}

func sendJSON[T any](w http.ResponseWriter, status int, body T) {
	w.Header().Set("Content-Type", "application/json; charset=utf-8")
	if status == http.StatusServiceUnavailable {
		// While InfluxDB's Go client waits, it keeps only ten batches.
		w.Header().Set("Retry-After", "1")
	}
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body) // fails only if the caller has gone
}

func refuse(w http.ResponseWriter, status int, message string) {
	sendJSON(w, status, newErrorBody(status, message))
}

// defused breaks up the phrases on which InfluxDB's clients drop a batch whatever the
// status. They can reach a message through a user's ids.
var defused = strings.NewReplacer(
	"partial write", "partial_write",
	"unable to parse", "unable_to_parse",
	"beyond retention policy", "beyond_retention_policy",
	"retention policy not found", "retention_policy_not_found",
	"hinted handoff", "hinted_handoff",
)

// unavailable asks the caller to try again.
func unavailable(w http.ResponseWriter, err error) {
	refuse(w, http.StatusServiceUnavailable, defused.Replace(err.Error()))
}

// failRead reports an error from the cluster.
func failRead(w http.ResponseWriter, err error) {
	if errors.Is(err, client.ErrStaleCursor) {
		refuse(w, http.StatusGone, err.Error())
	} else if statement, ok := errors.AsType[*sqlerr.Error](err); ok && !worthRepeating(statement) || errors.Is(err, client.ErrInvalid) {
		refuse(w, http.StatusBadRequest, err.Error())
	} else {
		unavailable(w, err)
	}
}

// worthRepeating is false for a statement that its own statement_timeout has ended. Any other cancelling has a cause outside it.
func worthRepeating(e *sqlerr.Error) bool {
	return e.Passing() && (e.Code != sqlerr.Canceled || e.Unwrap() != nil)
}
