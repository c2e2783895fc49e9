package export

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/parquet-go/parquet-go"

	"meterline/client"
	"meterline/internal/points/keys"
)

// heldChanges gives runs that are each a *client.Deletion or a *client.Columns. The first is passed over.
type heldChanges struct {
	runs []any
	err  error
}

func (h *heldChanges) Next() bool               { h.runs = h.runs[1:]; return len(h.runs) > 0 }
func (h *heldChanges) Columns() *client.Columns { return h.runs[0].(*client.Columns) }
func (h *heldChanges) Err() error               { return h.err }
func (h *heldChanges) Cursor() string           { return "the-cursor" }
func (h *heldChanges) Close()                   {}

func (h *heldChanges) Deletion() *client.Deletion {
	d, _ := h.runs[0].(*client.Deletion)
	return d
}

func timeAsText(nanos int64) string { return time.Unix(0, nanos).UTC().Format(time.RFC3339Nano) }

// readChanges returns each row's cells by name. Those that are null may be left out.
func readChanges(format Format, data []byte) (rows []map[string]any, err error) {
	switch format {
	case CSV:
		lines, err := csv.NewReader(bytes.NewReader(data)).ReadAll()
		for i := 1; i < len(lines); i++ {
			rows = append(rows, map[string]any{})
			for c, name := range lines[0] {
				rows[i-1][name] = lines[i][c]
			}
		}
		return rows, err
	case JSON:
		var whole struct {
			Changes []map[string]any
			Cursor  string
		}
		if err = json.Unmarshal(data, &whole); whole.Cursor == "" {
			return whole.Changes, err
		}
		return append(whole.Changes, map[string]any{"time": timeAsText(0), "end_time": timeAsText(0), "cursor": whole.Cursor}), err
	case Parquet:
		file, err := parquet.OpenFile(bytes.NewReader(data), int64(len(data)))
		if err != nil {
			return nil, err
		}
		for in := parquet.NewReader(file); ; {
			row := map[string]any{}
			if err := in.Read(&row); errors.Is(err, io.EOF) {
				return rows, nil
			} else if err != nil {
				return nil, err
			}
			for _, name := range []string{"time", "end_time"} {
				micros, rounded := row[name].(int64)
				nanos, exact := row[name+"_ns"].(int64)
				// A point's time is rounded down, and a deletion's bounds up.
				off := time.Unix(0, nanos).Sub(time.UnixMicro(micros))
				if row["value"] == nil {
					off = -off
				}
				if rounded != exact || off < 0 || off >= time.Microsecond {
					return nil, fmt.Errorf("the times of %v differ", row)
				} else if exact {
					row[name] = timeAsText(nanos)
				}
			}
			rows = append(rows, row)
		}
	}
	stream, err := ipc.NewReader(bytes.NewReader(data))
	if err != nil {
		return nil, err
	}
	for stream.Next() {
		for i := range int(stream.RecordBatch().NumRows()) {
			row := map[string]any{}
			for c, column := range stream.RecordBatch().Columns() {
				if times, isTime := column.(*array.Timestamp); isTime && column.IsValid(i) {
					row[stream.Schema().Field(c).Name] = timeAsText(int64(times.Value(i)))
				} else if column.IsValid(i) {
					row[stream.Schema().Field(c).Name] = strings.Clone(column.ValueStr(i))
				}
			}
			rows = append(rows, row)
		}
	}
	return rows, stream.Err()
}

func TestChangesComeBackInEveryFormat(t *testing.T) {
	deletion := func(s keys.Selection) *client.Deletion { return &client.Deletion{Selection: s} }
	runs := []any{nil, deletion(keys.All(keys.Feeders("9", "north")))}
	want := []string{"9,,,,,north\x01,,,,,"}
	for _, length := range []int{1, 200} {
		points := &client.Columns{Feeder: "14", Meter: "8812", Channel: "kw"}
		for i := range int64(length) {
			points.Times, points.Values = append(points.Times, i*1e10), append(points.Values, float64(i)/4)
			want = append(want, fmt.Sprintf("14,8812,kw,%s,%v,,,,,,", timeAsText(i*1e10), float64(i)/4))
		}
		runs = append(runs, points, deletion(keys.Selection{Span: keys.Meter("", "99"), From: 1, To: 2e9, Channels: []string{"kw", "v"}}))
		for _, channel := range []string{"kw", "v"} {
			want = append(want, ",99,,1970-01-01T00:00:00.000000001Z,,,000,,1970-01-01T00:00:02Z,"+channel+",")
		}
	}
	for range deletionBatch + 1 {
		runs = append(runs, deletion(keys.Selection{Span: keys.Everything, From: keys.MinTime, To: 1e9}))
		want = append(want, ",,,,,,,,1970-01-01T00:00:01Z,,")
	}
	for _, withCursor := range []bool{false, true} {
		if withCursor {
			want = append(want, ",,,1970-01-01T00:00:00Z,,,,,1970-01-01T00:00:00Z,,the-cursor")
		}
		for format := range readers {
			var out bytes.Buffer
			_, err := CopyChanges(&out, format, &heldChanges{runs: runs}, withCursor)
			rows, readErr := readChanges(format, out.Bytes())
			var got []string
			for _, row := range rows {
				var cells []string
				for name := range strings.FieldsSeq("feeder meter channel time value end_feeder end_meter end_channel end_time only_channel cursor") {
					cells = append(cells, fmt.Sprint(cmp.Or[any](row[name], "")))
				}
				got = append(got, strings.Join(cells, ","))
			}
			if err != nil || readErr != nil || !slices.Equal(got, want) {
				t.Errorf("%s: %d of %d rows, or other ones: %.300s; errors %v and %v", format, len(got), len(want), fmt.Sprint(got), err, readErr)
			}
		}
	}
}

func TestChangesThatFailHaveNoCursorAndDoNotReadAsWhole(t *testing.T) {
	points := &client.Columns{Meter: "1", Times: make([]int64, 100_000), Values: make([]float64, 100_000)}
	for format := range readers {
		for _, cause := range []error{errors.New("lost"), &client.PartialError{Missing: []client.Gap{{}}}} {
			var out bytes.Buffer
			_, err := CopyChanges(&out, format, &heldChanges{runs: []any{nil, points}, err: cause}, true)
			if _, readErr := readers[format](out.Bytes()); !errors.Is(err, cause) || out.Len() > 0 && readErr == nil || strings.Contains(out.String(), "the-cursor") {
				t.Errorf("%s: %d bytes came with the errors %v and %v", format, out.Len(), err, readErr)
			}
		}
	}
}
