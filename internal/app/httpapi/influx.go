package httpapi

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"meterline/internal/dataio/lineproto"
)

// writeOptions are the parameters of a write, in any version of InfluxDB's API.
type writeOptions struct {
	precision lineproto.Precision
	// stamp gives the node's time to lines that have none.
	stamp  bool
	source source
}

// parseWriteOptions refuses whatever asks for something that a write would not do.
func parseWriteOptions(rawQuery string) (options writeOptions, err error) {
	values, err := url.ParseQuery(rawQuery)
	if err != nil {
		return options, fmt.Errorf("the query string is malformed: %w", err)
	}
	// Collectors send the settings that they were not given as empty parameters.
	maps.DeleteFunc(values, func(_ string, given []string) bool { return strings.Join(given, "") == "" })
	f, err := checkForm(values, nil, "precision", "stamp", "bucket", "db", "org", "orgID", "rp", "consistency", "no_sync", "accept_partial")
	if err != nil {
		return options, err
	}
	if rp := f.Get("rp"); !slices.Contains([]string{"", "autogen", "default"}, rp) {
		return options, fmt.Errorf("rp: there are no retention policies, so %.32q cannot be kept apart; leave rp out", rp)
	}
	// Every write reaches three disks, which is as many as there are copies.
	if level := f.Get("consistency"); !slices.Contains([]string{"", "any", "one", "quorum", "all"}, level) {
		return options, fmt.Errorf("consistency: %.32q is not one of any, one, quorum and all", level)
	}
	// No write is answered before it is synced, so no_sync only has to be well spelt.
	var acceptPartial bool
	if err := f.flags(map[string]*bool{"stamp": &options.stamp, "no_sync": new(bool), "accept_partial": &acceptPartial}); err != nil {
		return options, err
	}
	if f.Has("accept_partial") && !acceptPartial {
		return options, errors.New("accept_partial: a body's good lines are always saved, so it cannot be false; leave it out")
	}
	options.source = sourceOf(f)
	precision := f.Get("precision")
	options.precision, err = lineproto.ParsePrecision(cmp.Or(version3Precisions[precision], precision))
	return options, err
}

// version3Precisions guesses no unit for "auto". A timestamp in another is refused, and the answer names it.
var version3Precisions = map[string]string{"auto": "ns", "nanosecond": "ns", "microsecond": "us", "millisecond": "ms", "second": "s"}

var createDatabase = regexp.MustCompile(`(?i)^\s*CREATE\s+DATABASE\s+(?:(\w+)|"((?:[^"\\]|\\.)+)")\s*;?\s*$`)

var showDatabases = regexp.MustCompile(`(?i)^\s*SHOW\s+DATABASES\s*;?\s*$`)

// influxQuery answers the SHOW DATABASES and CREATE DATABASE that version 1 collectors begin with, and nothing else.
func (a *API) influxQuery(w http.ResponseWriter, r *http.Request) {
	r.Body = http.MaxBytesReader(w, r.Body, 16<<10)
	match := createDatabase.FindStringSubmatch(r.FormValue("q"))
	if showDatabases.MatchString(r.FormValue("q")) && len(r.Form["q"]) == 1 {
		a.listDatabases(w, r)
		return
	} else if match == nil || len(r.Form["q"]) > 1 {
		refuse(w, http.StatusBadRequest, "InfluxQL is not supported, but for SHOW DATABASES, and CREATE DATABASE NAME with no WITH clause or further statement; read points from /v1/points")
		return
	}
	name := match[1] + strings.NewReplacer(`\"`, `"`, `\\`, `\`).Replace(match[2])
	if accepted, err := a.bucketsWithin(r.Context(), refusedBucketMaxAge); err != nil {
		unavailable(w, err)
		return
	} else if !accepted.First && !accepted.Accepts(name) {
		refuse(w, http.StatusBadRequest, errBucket(name, accepted).Error())
		return
	}
	sendJSON(w, http.StatusOK, json.RawMessage(`{"results":[{"statement_id":0}]}`))
}

// listDatabases gives the accepted buckets. It has its one series even if there are none, as InfluxDB's has.
func (a *API) listDatabases(w http.ResponseWriter, r *http.Request) {
	accepted, err := a.bucketsWithin(r.Context(), refusedBucketMaxAge)
	if err != nil {
		unavailable(w, err)
		return
	}
	rows := [][]string{}
	for _, name := range accepted.Names {
		if name != "" {
			rows = append(rows, []string{name})
		}
	}
	series := map[string]any{"name": "databases", "columns": []string{"name"}, "values": rows}
	sendJSON(w, http.StatusOK, map[string]any{"results": []any{map[string]any{"statement_id": 0, "series": []any{series}}}})
}

func (a *API) ping(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("X-Influxdb-Build", "Meterline")
	w.Header().Set("X-Influxdb-Version", a.config.Version)
	// Some load balancers take only a 200 for healthy.
	if verbose := r.URL.Query().Get("verbose"); !slices.Contains([]string{"", "0", "false"}, verbose) {
		sendJSON(w, http.StatusOK, map[string]string{"version": a.config.Version})
		return
	}
	w.WriteHeader(http.StatusNoContent)
}
