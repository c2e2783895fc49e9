package client_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/points/keys"
	"meterline/internal/wire/auth"
	"meterline/internal/wire/protocol"
)

var (
	onePoint   = []client.Point{{Feeder: "1", Meter: "1", Channel: "kw", Time: 1, Value: 1}}
	allFeeders = client.Query{Feeders: []client.FeederSpan{{First: "", Last: "z"}}}
)

func TestAnswersAreOrderedAndMerged(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		_, c := start(t, 5)
		point := func(feeder, meter string, time int64, value float64) client.Point {
			return client.Point{Feeder: feeder, Meter: meter, Channel: "kw", Time: time, Value: value}
		}
		must(t, c.Write(t.Context(), []client.Point{
			point("10", "7", 3, 0), point("10", "7", 3, 3), point("10", "7", 2, 2), point("10", "7", 1, 1),
			point("9", "7", 2, 2), point("9", "7", 3, 3.5), point("9", "007", 1, 9), point("", "8", 5, 5),
		}))
		for want, q := range map[string]client.Query{
			"/8@5=5 9/7@2=2 9/7@3=3.5 9/007@1=9 10/7@1=1 10/7@2=2 10/7@3=3": allFeeders,
			"10/7@1=1 9/7@2=2 9/7@3=3.5 10/7@3=3 /8@5=5":                    {Meters: []string{"8", "7", "8"}},
			"10/7@1=1 10/7@2=2 10/7@3=3":                                    {Meters: []string{"7", "8"}, Feeders: []client.FeederSpan{client.Feeder("10")}},
			"9/7@2=2":                                                       {Meters: []string{"7"}, From: time.Unix(0, 2), To: time.Unix(0, 3)},
			"9/007@1=9":                                                     {Meters: []string{"007"}, From: time.Date(1000, 1, 1, 0, 0, 0, 0, time.UTC), To: time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)},
			"":                                                              {Meters: []string{"7", "unknown"}, Channels: []string{"volts"}},
		} {
			rows, err := readRows(t.Context(), c, q)
			must(t, err)
			var got []string
			for _, r := range rows {
				got = append(got, fmt.Sprintf("%s/%s@%d=%g", r.Feeder, r.Meter, r.Time, r.Value))
			}
			if strings.Join(got, " ") != want {
				t.Errorf("%+v gave %q, want %q", q, got, want)
			}
		}
	})
}

func TestValuesAndExtremeTimesComeBackExactly(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		_, c := start(t, 5)
		bits := []uint64{0x7ff8000000000abc, 1 << 63, 0, math.Float64bits(math.Inf(-1))}
		times := []int64{math.MinInt64, -1, 0, math.MaxInt64 - 1}
		var b client.Batch
		for i := range bits {
			must(t, b.AddBytes(nil, []byte("m"), nil, times[i], math.Float64frombits(bits[i])))
		}
		must(t, c.WriteBatch(t.Context(), &b))
		rows, err := readRows(t.Context(), c, client.Query{Meters: []string{"m"}})
		if must(t, err); len(rows) != len(bits) {
			t.Fatalf("got %v", rows)
		}
		for i, row := range rows {
			if row.Time != times[i] || math.Float64bits(row.Value) != bits[i] {
				t.Errorf("got %v", row)
			}
		}
	})
}

func TestBadInputIsRefusedBeforeAnyCall(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		f.handle(func(c call) ([][]byte, error) { t.Error("a call was made"); return f.honest(c) })
		long := strings.Repeat("x", 600)
		for _, p := range []client.Point{
			{}, {Meter: long}, {Meter: "a\x00"}, {Meter: "1", Feeder: "\xff"}, {Meter: "1", Channel: long},
			{Feeder: "1", Meter: "1", Channel: "kw", Time: math.MaxInt64},
		} {
			err := c.Write(t.Context(), append(slices.Clone(onePoint), p))
			wantError(t, err, client.ErrInvalid, client.ErrRefused)
			wantMention(t, err.Error(), "point 1")
		}
		for _, q := range []client.Query{
			{}, {Meters: []string{""}}, {Meters: []string{long}}, {Feeders: []client.FeederSpan{{First: "10", Last: "9"}}},
			{Feeders: []client.FeederSpan{{Last: long}}}, {Meters: []string{"1"}, Channels: []string{"\x00"}},
			{Meters: []string{"1"}, From: time.Unix(2, 0), To: time.Unix(1, 0)},
		} {
			_, err := readRows(t.Context(), c, q)
			wantError(t, err, client.ErrInvalid)
		}
		_, err := client.New(client.Config{Addrs: []string{"localhost"}})
		wantError(t, err, client.ErrInvalid)
	})
}

func TestWriteErrors(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f := newFake(t, 5, plain)
		c := f.client(t, client.Config{Timeout: 300 * time.Millisecond})
		cancelled, cancel := context.WithCancel(t.Context())
		cancel()
		wantError(t, c.Write(cancelled, onePoint), client.ErrRefused, context.Canceled)

		// After this, a write's first call carries its points.
		patient, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		must(t, c.Write(patient, onePoint))
		sent, cancel := context.WithCancel(t.Context())
		f.on(protocol.MethodWrite, func(call) ([][]byte, error) { cancel(); return nil, errStall })
		wantError(t, c.Write(sent, onePoint), client.ErrUnknown, context.Canceled)
		wantError(t, c.Write(t.Context(), onePoint), client.ErrUnknown, client.ErrUnavailable, context.DeadlineExceeded)

		f.kill(0, 1, 2, 3, 4)
		wantError(t, f.client(t, client.Config{Timeout: 100 * time.Millisecond}).Write(t.Context(), onePoint), client.ErrRefused, client.ErrUnavailable)
		c.Close()
		wantError(t, c.Write(t.Context(), onePoint), client.ErrRefused, client.ErrClosed)
	})
}

func TestPartialAnswer(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f := newFake(t, 8, plain)
		c := f.client(t, client.Config{Patience: time.Second})
		for feeder := range 3 {
			f.Load(keys.Series{Feeder: fmt.Sprint(feeder), Meter: "1"}, []int64{1}, []float64{1})
			f.Split(keys.Feeders(fmt.Sprint(feeder), "").Start)
		}
		f.Move(keys.Feeders("1", "").Start, 5, 6, 7, 0, 1)
		f.kill(5, 6, 7)

		q := allFeeders
		_, err := readRows(t.Context(), c, q)
		wantError(t, err, client.ErrUnavailable)
		q.Partial = true
		rows, err := readRows(t.Context(), c, q)
		partial, ok := errors.AsType[*client.PartialError](err)
		if !ok || len(rows) != 2 || len(partial.Missing) != 1 {
			t.Fatalf("got %v and %v", rows, err)
		}
		wantMention(t, err.Error(), `missing [feeder "1", feeder "2")`)
		wantMention(t, partial.Missing[0].Reason, "n5")
	})
}

// An answer that is interrupted must never look complete, and Close must not wait for its reader.
func TestInterruptedQueries(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		f.Shape(1, 1)
		for time := range int64(100) {
			f.Load(keys.Series{Meter: "1"}, []int64{time}, []float64{1})
		}
		ctx, cancel := context.WithCancel(t.Context())
		cancelled, orphaned, closed := c.Query(ctx, allFeeders), c.Query(t.Context(), allFeeders), c.Query(t.Context(), allFeeders)
		finish := func(rows *client.Rows, interrupt func()) error {
			if !rows.Next() {
				t.Fatal(rows.Err())
			}
			for interrupt(); rows.Next(); {
				continue
			}
			return rows.Err()
		}
		must(t, finish(closed, closed.Close))
		wantError(t, finish(cancelled, cancel), context.Canceled)
		wantError(t, finish(orphaned, c.Close), client.ErrClosed)
	})
}

func TestExplain(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		_, c := start(t, 5)
		must(t, c.Write(t.Context(), onePoint))
		rows := c.Query(t.Context(), client.Query{Meters: []string{"1"}})
		for rows.Next() {
			continue
		}
		e := rows.Explain()
		if e.Points != 1 || e.Hops != 0 || len(e.Visits) != 2 {
			t.Errorf("got %+v", e)
		}
		wantMention(t, e.String(), `directory meter "1"`)
	})
}

func TestRights(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "credentials")
	must(t, auth.Create(dir))
	security, _, err := auth.ForNode(dir)
	must(t, err)
	f := newFakeOnSockets(t, 5, security)
	reader := f.client(t, client.Config{Credentials: filepath.Join(dir, "read")})
	writer := f.client(t, client.Config{Credentials: filepath.Join(dir, "write")})
	stranger := f.client(t, client.Config{Credentials: filepath.Join(dir, "read"), Token: "wrong"})

	must(t, writer.Write(t.Context(), onePoint))
	if rows, err := readRows(t.Context(), reader, allFeeders); err != nil || len(rows) != 1 {
		t.Errorf("got %v and %v", rows, err)
	}
	wantError(t, reader.Write(t.Context(), onePoint), client.ErrDenied, client.ErrRefused)
	wantError(t, reader.Init(t.Context(), client.InitOptions{}), client.ErrDenied)
	for _, c := range []*client.Client{writer, stranger} {
		_, err = readRows(t.Context(), c, allFeeders)
		wantError(t, err, client.ErrDenied)
	}
}

// Only the client's own probes can tell it that these nodes are alive.
func TestAQueryOutwaitsSlowKeepers(t *testing.T) {
	t.Parallel()
	onVirtualTime(t, func(t *testing.T) {
		f := newFake(t, 5, plain)
		f.Load(keys.Series{Feeder: "1", Meter: "1"}, []int64{1}, []float64{1})
		f.on(protocol.MethodScan, func(c call) ([][]byte, error) {
			select {
			case <-time.After(4 * time.Second):
			case <-c.ctx.Done():
			}
			return f.honest(c)
		})
		if rows, err := readRows(t.Context(), f.client(t, client.Config{}), allFeeders); err != nil || len(rows) != 1 {
			t.Errorf("got %v and %v", rows, err)
		}
	})
}
