// Package console serves the web console: a static page that is embedded in the
// binary, and the endpoints that only it needs. It charts readings through
// the public HTTP interface, so it has no more rights than its user.
package console

import (
	"context"
	"embed"
	"encoding/json"
	"io/fs"
	"net/http"
	"path"
	"time"

	"meterline/client"
	"meterline/internal/wire/auth"
	"meterline/internal/wire/transport"
)

//go:embed assets
var assets embed.FS

// policy lets the page load and call nothing but its own node, and makes the
// browser refuse to turn any text into markup.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// contentTypes does not rely on the system's table, since a browser refuses a module of the wrong type.
var contentTypes = map[string]string{
	".html": "text/html; charset=utf-8",
	".css":  "text/css; charset=utf-8",
	".js":   "text/javascript; charset=utf-8",
	".svg":  "image/svg+xml",
	"":      "text/plain; charset=utf-8",
}

// Cluster is the part of client.Client that the console uses.
type Cluster interface {
	Survey(context.Context, client.SurveyQuery) (client.Survey, error)
	Load(context.Context) (client.Load, error)
	Search(context.Context, client.Place) (client.SearchPath, error)
}

// Register gives each of the console's paths to route, which must enforce the methods and the right.
func Register(cluster Cluster, route func(pattern, methods string, right auth.Right, serve http.HandlerFunc)) {
	e := &explorer{cluster: cluster, places: make(chan struct{}, maxExplorations)}
	route("/{$}", http.MethodGet, auth.Read, func(w http.ResponseWriter, _ *http.Request) { serveAsset(w, "index.html") })
	route("/console/assets/{name...}", http.MethodGet, auth.Read, func(w http.ResponseWriter, r *http.Request) { serveAsset(w, r.PathValue("name")) })
	route("/console/window", http.MethodGet, auth.Read, serveWindow)
	route("/console/feeders", http.MethodGet, auth.Read, serveFeederTerms)
	route("/console/ranges", http.MethodGet, auth.Read, handler(e, e.ranges))
	route("/console/load", http.MethodGet, auth.Read, handler(e, e.load))
	route("/console/search", http.MethodGet, auth.Read, handler(e, e.search))
}

func serveAsset(w http.ResponseWriter, name string) {
	content, err := fs.ReadFile(assets, "assets/"+name)
	if err != nil {
		transport.Refuse(w, http.StatusNotFound, "the console has no such file")
		return
	}
	w.Header().Set("Content-Security-Policy", policy)
	w.Header().Set("Referrer-Policy", "no-referrer")
	send(w, http.StatusOK, contentTypes[path.Ext(name)], content)
}

// slowReader is how long a browser has to take an answer.
const slowReader = 30 * time.Second

func sendJSON[T any](w http.ResponseWriter, status int, answer T) {
	body, err := json.Marshal(answer)
	if err != nil {
		transport.Refuse(w, http.StatusServiceUnavailable, err.Error())
		return
	}
	send(w, status, "application/json; charset=utf-8", body)
}

func send(w http.ResponseWriter, status int, contentType string, content []byte) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(slowReader))
	w.Header().Set("Content-Type", contentType)
	w.WriteHeader(status)
	_, _ = w.Write(content) // fails only if the caller has gone
}
