package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"meterline/internal/base/decimal"
	"meterline/internal/lab/bench/report"
	"meterline/internal/lab/bench/target"
	"meterline/internal/lab/bench/workload"
)

const csvHeader = "feeder,meter,channel,time,value\n"

// csvFile is a workload.Sink that makes the long form.
type csvFile struct{ text []byte }

func (f *csvFile) Add(series workload.Series, times []int64, values []float64) {
	names := fmt.Sprintf("%d,%d,%s,", series.Feeder, series.Meter, series.Channel)
	for i, at := range times {
		f.text = time.Unix(0, at).UTC().AppendFormat(append(f.text, names...), time.RFC3339Nano)
		f.text = append(decimal.Append(append(f.text, ','), values[i]), '\n')
	}
}

// timeImport loads the history from one CSV file, and reads some meters back.
func (t *trial) timeImport(ctx context.Context, show func(result)) error {
	err := t.provideHistory(ctx, func(ctx context.Context) error {
		file, emitter, o := csvFile{[]byte(csvHeader)}, workload.Emitter{Dataset: t.dataset}, report.Outcome{Kind: importing, Write: true}
		for stretches := range t.dataset.History(historyBatchPoints) {
			for _, stretch := range stretches {
				o.Points += int64(emitter.Stretch(&file, stretch))
			}
		}
		send, err := t.importer(ctx, file.text)
		if err != nil {
			return err
		}
		r, err := t.phase(ctx, "once", func(period *report.Period) {
			o.Err = send()
			o.Period, o.Wait = period, t.elapsed()
			t.recorder.Record(o)
		})
		if err == nil {
			show(r)
		}
		return errors.Join(err, o.Err)
	})
	if err != nil {
		return err
	}
	if t.reused {
		return errors.New("import needs an empty store")
	}
	t.checkAgainst(workload.NewLive(t.dataset, t.config.BatchMeters, 1, false))
	return t.readBack(ctx, 0, t.dataset.Epoch)
}

// importer does what is not to be timed, and returns the rest.
func (t *trial) importer(ctx context.Context, text []byte) (func() error, error) {
	s := t.store
	if t.config.Peer != "" {
		return func() error { return target.Victoria{HTTP: s.http}.ImportPower(ctx, text[len(csvHeader):]) }, nil
	}
	dir, err := s.folder("")
	if err != nil {
		return nil, err
	}
	path := filepath.Join(dir, "readings.csv")
	args := []string{"import", path, "--addr", strings.Join(s.addrs, ",")}
	if t.config.Credentials != "" {
		args = append(args, "--credentials", t.config.Credentials)
	}
	return func() error { return runToEnd(ctx, s.program, args...) }, errors.Join(s.findProgram(&t.config, dir), os.WriteFile(path, text, 0o600))
}
