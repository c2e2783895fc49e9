package bench

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"meterline/internal/lab/bench/target"
	"meterline/internal/lab/bench/workload"
	"meterline/internal/points/meters"
)

// A stage is the data that some operations need. Each stage gets fresh stores.
type stage uint8

const (
	queryStage stage = iota
	registerStage
	writeStage
	noFeederStage
	importStage
	stages
)

// shape fills in what the flags left open, and leaves out history that the stage does not read.
func (s stage) shape(given workload.Shape) workload.Shape {
	switch s {
	case registerStage:
		given.Channels, given.LongMeters = meters.Channels, 0
		setDefault(&given.FleetHistory, time.Minute)
	case writeStage, noFeederStage:
		given.LongMeters, given.PastFeeders, given.NoFeeder = 0, 0, s == noFeederStage
		setDefault(&given.Meters, 1_000_000)
		setDefault(&given.FleetHistory, 2*meters.Interval)
	case importStage:
		given.LongMeters, given.PastFeeders = 0, 0
	default:
	}
	setDefault(&given.Meters, 20_000)
	setDefault(&given.FleetHistory, time.Hour)
	return given
}

// An operation is one kind of work that `meterlab ops` times.
type operation struct {
	name  string
	stage stage
	// draws names the kind of query whose subjects and windows it takes. It is empty for all but queries.
	draws string
	how   workload.Reduction
	// loops is how many requests at once keep a small cluster busy.
	loops int
}

const idle, importing = "idle", "import"

var operations = []operation{
	{name: idle},
	{"meter-1h", queryStage, "meter-1h", workload.Raw, 64},
	{"meter-1d", queryStage, "meter-1d", workload.Raw, 64},
	{"meter-90d", queryStage, "meter-90d", workload.Raw, 15},
	{"feeder-5m", queryStage, "feeder-5m", workload.Raw, 15},
	{"feeder-1h", queryStage, "feeder-past-hour", workload.Raw, 15},
	{"summary-90d", queryStage, "meter-90d", workload.HourlyMeans, 15},
	{"feeder-total", queryStage, "feeder-past-hour", workload.Total, 15},
	{"feeder-increase", registerStage, "feeder-past-hour", workload.Increase, 15},
	{"meter-latest", queryStage, "meter-1h", workload.Latest, 64},
	{"feeder-latest", queryStage, "feeder-5m", workload.Latest, 15},
	{"fleet-max", queryStage, "meter-1h", workload.FleetMax, 4},
	{name: district, stage: writeStage, loops: 64},
	{name: scattered, stage: writeStage, loops: 64},
	{name: importing, stage: importStage},
}

func (o operation) group() string {
	switch {
	case o.draws != "":
		return "queries"
	case o.stage == writeStage:
		return "writes"
	}
	return o.name
}

func operationNames() string {
	names := []string{"queries", "writes"}
	for _, o := range operations {
		names = append(names, o.name)
	}
	return strings.Join(names, ", ")
}

func parseOperations(names []string) (chosen []operation, err error) {
	for _, name := range names {
		named := slices.DeleteFunc(slices.Clone(operations), func(o operation) bool { return o.name != name && o.group() != name })
		if len(named) == 0 {
			return nil, fmt.Errorf("there is no operation %q; choose from %s", name, operationNames())
		}
		chosen = append(chosen, named...)
	}
	return chosen, nil
}

const viaClient, viaLine, viaNoFeeder, viaNative = "client", "line", "line-no-feeder", "native"

var (
	readForms  = []string{viaClient, "csv", "json", "arrow", "arrow-plain", "csv-gzip", "json-gzip"}
	writeForms = []string{viaClient, viaLine, viaNoFeeder}
)

// forms returns the wanted interfaces by which a store does the operation. The peer uses its nearest.
func (o operation) forms(c *Config, wanted []string) (forms []string) {
	known := map[string][]string{"queries": readForms, "writes": writeForms}[o.group()]
	if known == nil {
		return []string{"-"}
	}
	for _, form := range wanted {
		switch {
		case !slices.Contains(known, form), form == viaClient && c.HTTPOnly:
			continue
		case c.Peer == "", form == viaNoFeeder, form == "json-gzip" && o.how == workload.Raw:
		case o.draws == "":
			form = viaLine
		case o.how == workload.Raw && (form == viaClient || strings.HasPrefix(form, "arrow")):
			form = viaNative
		default:
			form = "json"
		}
		if !slices.Contains(forms, form) {
			forms = append(forms, form)
		}
	}
	return forms
}

func (r *run) way(form string) target.Way {
	h := r.store.http
	form, zipped := strings.CutSuffix(form, "-gzip")
	if zipped {
		h = h.Zipped()
	}
	switch {
	case r.config.Peer != "":
		return target.Victoria{HTTP: h, JSON: form != viaNative}
	case form == viaClient:
		return target.Client{Client: r.store.direct}
	}
	return target.Points{HTTP: h, Format: form}
}
