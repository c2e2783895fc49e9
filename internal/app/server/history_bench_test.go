package server

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/lab/bench/usage"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/meters"
	"meterline/internal/points/plan"
	"meterline/internal/storage/store"
)

// BenchmarkLongQueries has a keeper by series answer for all of one feeder's history, just after a start and with its files evicted.
// Each run reports the sum of its answer, to compare with that of another program.
func BenchmarkLongQueries(b *testing.B) {
	window := digest.Window{From: historyEnd.Truncate(24*time.Hour).AddDate(0, 0, -365**historyYears).UnixNano(), To: historyEnd.UnixNano(), Now: historyEnd.UnixNano()}
	byDay := digest.Buckets{Seconds: 86400, Zone: []digest.Shift{{}}}
	for _, query := range []struct {
		name    string
		channel meters.Channel
		spec    digest.Spec
	}{
		{"total", meters.Power, digest.Spec{Kind: digest.Totals, Window: window, Buckets: byDay}},
		{"latest", meters.Power, digest.Spec{Kind: digest.Latest}},
		{"increase", meters.Energy, digest.Spec{Kind: digest.Totals, Increase: true, Window: window, Buckets: byDay}},
	} {
		b.Run(query.name, func(b *testing.B) {
			dir := filepath.Join(historyRoot(b, query.channel), orderNames[cluster.BySeries])
			succeed(b, buildHistory(dir, cluster.BySeries, query.channel))
			for b.Loop() {
				b.StopTimer()
				succeed(b, usage.Evict([]string{dir}))
				stores, closeAll, err := openStores(dir)
				succeed(b, err)
				before, err := usage.OfProcess(os.Getpid())
				succeed(b, err)
				cpu := usedCPU(b)
				b.StartTimer()
				sum, cut := sumOfAnswer(b, stores.Store(1), &query.spec)
				b.ReportMetric((usedCPU(b) - cpu).Seconds(), "CPU-s")
				after, err := usage.OfProcess(os.Getpid())
				succeed(b, err)
				b.ReportMetric(float64(after.DiskBytes-before.DiskBytes)/1e6, "MB-read")
				b.ReportMetric(float64(stores.DiskBytes())/1e6, "MB-stored")
				b.Log(fmt.Sprint("sum ", strconv.FormatFloat(sum, 'g', 12, 64), "; series that frames cut: ", cut))
				succeed(b, closeAll())
			}
		})
	}
}

func sumOfAnswer(b *testing.B, s *store.Store, spec *digest.Spec) (sum float64, cut int) {
	sel := keys.All(keys.Everything)
	scan, err := s.Scan(sel)
	succeed(b, err)
	defer scan.Close()
	builder, err := plan.NewBuilder(spec, sel)
	succeed(b, err)
	defer builder.Close()
	var total digest.Total
	parts, latest := map[string]*digest.Integrator{}, map[string]float64{}
	for piece := (store.Piece{}); !piece.Last; scan.Unpaused() {
		piece, err = scan.NextDigest(builder)
		succeed(b, err)
		for records := digest.NewReader(piece.Parts[0]); records.Next(); {
			if spec.Kind == digest.Latest {
				_, latest[string(records.Series())] = records.Reading()
			} else if _, whole := records.Total(); whole {
				total.AddLoads(nil, records.AppendLoads(nil))
			} else {
				var part digest.Part
				if records.ReadPart(&part); parts[string(records.Series())] == nil {
					parts[string(records.Series())] = digest.NewIntegrator(spec)
					parts[string(records.Series())].NoteSeries(string(records.Series()))
				}
				parts[string(records.Series())].AddPart(&part)
			}
		}
	}
	for _, value := range latest {
		sum += value
	}
	for _, series := range parts {
		total.AddShares(spec, nil, series.Finish())
	}
	for _, channel := range total.Take() {
		for _, load := range channel.Loads {
			sum += load.Sum + float64(load.Count+load.Estimated)
		}
	}
	return sum, len(parts)
}
