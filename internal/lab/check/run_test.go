package check

import (
	"errors"
	"io"
	"os"
	"slices"
	"testing"

	"meterline/internal/lab/check/history"
	"meterline/internal/lab/check/record"
	"meterline/internal/lab/check/testbed"
	"meterline/internal/lab/check/verify"
)

// TestShortFaultRun takes about a minute and a half. It cuts the network where a sandbox can be made, and kills two nodes otherwise.
//
//stage:deadlines
func TestShortFaultRun(t *testing.T) {
	faults := []string{"cut-minority", "kill-all-destroy-two"}
	if !testbed.Sandboxed() {
		inner, err := testbed.Sandbox(t.Context(), "-test.v", "-test.run=^TestShortFaultRun$")
		if err == nil {
			output, err := inner.CombinedOutput()
			t.Logf("in the sandbox:\n%s", output)
			if err != nil {
				t.Fatal(err)
			}
			return
		}
		t.Log("no partition is tested:", err)
		faults[0] = "kill-two"
	}
	dir, err := os.MkdirTemp("", "meterlab-check-")
	if err != nil {
		t.Fatal(err)
	}
	run := localRun{
		cluster: testbed.Config{Dir: dir, Nodes: 6, Gateway: true, Args: []string{"--split-bytes", "64KiB", "--repair-after", "10s"}},
		load:    record.Config{Seed: 1, WritesPerSecond: 40, ReadsPerSecond: 80},
		faults:  faults,
		rounds:  1,
	}
	if err := run.record(t.Context(), t.Output()); err != nil {
		t.Fatal(err)
	}
	if err := judge(run.historyDir(), t.Output()); err != nil {
		t.Fatalf("%v\nthe logs and the record are kept in %s", err, dir)
	}
	if run.offers < 20 {
		t.Errorf("gatherers took only %d offers after the blackout", run.offers)
	}
	requireLossIsNoticed(t, run.historyDir())
	if err := os.RemoveAll(dir); err != nil {
		t.Error(err)
	}
}

// requireLossIsNoticed checks the real record again, with one acknowledged point taken out of every answer.
func requireLossIsNoticed(t *testing.T, dir string) {
	h, err := history.Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	var lost *history.Run
	byGateway := false
	err = h.Writes(func(w *history.Write) {
		byGateway = byGateway || w.Seatless && w.Outcome == history.Acknowledged
		if lost == nil && w.Outcome == history.Acknowledged {
			lost = &w.Runs[0]
		}
	})
	reads := h.Reads
	h.Reads = func(each func(*history.Read)) error {
		return reads(func(r *history.Read) {
			for i, run := range r.Runs {
				if at := slices.Index(run.Times, lost.Times[0]); at >= 0 && run.Series == lost.Series {
					r.Runs[i].Times, r.Runs[i].Values = slices.Delete(run.Times, at, at+1), slices.Delete(run.Values, at, at+1)
				}
			}
			each(r)
		})
	}
	report, checkErr := verify.Check(h, io.Discard)
	if err := errors.Join(err, checkErr); err != nil {
		t.Fatal(err)
	}
	if report.FollowedFeeders == 0 || report.FollowedMeters == 0 {
		t.Errorf("clients' copies answered for %d feeders and %d meters", report.FollowedFeeders, report.FollowedMeters)
	}
	if !byGateway {
		t.Error("the gateway saved no write")
	}
	if report.BySQL == 0 {
		t.Error("no statement was answered")
	}
	if report.Violations[verify.Missing] == nil {
		t.Errorf("the loss of %s at %d went unnoticed", lost.Series, lost.Times[0])
	}
}

//stage:deadlines
func TestShortRunWithErasures(t *testing.T) {
	run := localRun{
		cluster: testbed.Config{Dir: t.TempDir(), Nodes: 6, Args: []string{"--split-bytes", "64KiB", "--repair-after", "10s"}},
		load:    record.Config{Seed: 1, WritesPerSecond: 40, ReadsPerSecond: 80, Erase: true},
		faults:  []string{"kill-one"},
		rounds:  1,
	}
	if err := errors.Join(run.record(t.Context(), t.Output()), judge(run.historyDir(), t.Output())); err != nil {
		t.Fatal(err)
	}
	// Without the deletes in the record, the points that they took must be missed.
	h, err := history.Open(run.historyDir())
	if err != nil {
		t.Fatal(err)
	}
	h.Erasures = nil
	if report, err := verify.Check(h, io.Discard); err != nil || report.Violations[verify.Missing] == nil {
		t.Errorf("the deletes removed nothing: %v", err)
	}
}
