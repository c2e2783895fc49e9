package transport

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"
)

// CauseHeader is on a 503 that will not pass by itself, and says what is wrong with the request.
const CauseHeader = "Meterline-Cause"

// CauseCluster means that the request is meant for another cluster.
const CauseCluster = "cluster"

// A Refuser is an HTTP handler that sends the port's own 503s for it, so as to keep count of them.
type Refuser interface {
	Refuse(w http.ResponseWriter, r *http.Request, why error)
	// CountUnread notes a request of a shunned sender, which the port has answered itself.
	CountUnread(write bool)
}

// refusal is an HTTP error in the shapes that clients of InfluxDB 1 and 2 read.
type refusal struct {
	Code    string `json:"code"`
	Message string `json:"message"`
	Error   string `json:"error"`
}

// Refuse answers an HTTP request with an error that InfluxDB clients of any version understand.
func Refuse(w http.ResponseWriter, status int, message string) {
	code := strings.ToLower(http.StatusText(status))
	if status == http.StatusServiceUnavailable {
		code = "unavailable"
		w.Header().Set("Retry-After", "1")
	}
	w.Header().Set("Content-Type", "application/json; charset=utf-8")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(refusal{code, message, message}) // the client may be gone
}

// putOff answers 503, on which a collector keeps its batch.
func (s *Server) putOff(w http.ResponseWriter, r *http.Request, why error) {
	if refuser, ok := s.config.HTTP.(Refuser); ok {
		refuser.Refuse(w, r, why)
	} else {
		Refuse(w, http.StatusServiceUnavailable, why.Error())
	}
}

// These clients back off for three minutes, unless they get Retry-After. The first reads it as milliseconds,
// and the second takes the least wait for the whole, so both then use up their retries within seconds.
var misreadRetryAfter = []string{"influxdb-client-js", "influxdb-client-python"}

// suitedTo leaves Retry-After out for a client that would lose its batch by it.
func suitedTo(r *http.Request, w http.ResponseWriter) http.ResponseWriter {
	if product, _, _ := strings.Cut(r.UserAgent(), "/"); slices.Contains(misreadRetryAfter, product) {
		return withoutRetryAfter{w}
	}
	return w
}

type withoutRetryAfter struct{ http.ResponseWriter }

func (w withoutRetryAfter) WriteHeader(status int) {
	w.Header().Del("Retry-After")
	w.ResponseWriter.WriteHeader(status)
}

func (w withoutRetryAfter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
