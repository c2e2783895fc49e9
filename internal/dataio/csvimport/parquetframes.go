package csvimport

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	flatbuffers "github.com/google/flatbuffers/go"
)

// Data frames have types that Parquet lacks. Their writers store those as plain integers, and say what they mean only in the file's metadata.

// nonFinite matches the numbers that Python writes into JSON, which has none such.
var nonFinite = regexp.MustCompile(`-?\b(NaN|Infinity)\b`)

// heedFrameTypes keeps such integers from being taken for readings.
func (f *parquetFile) heedFrameTypes() error {
	if text, has := f.Lookup("ARROW:schema"); has {
		schema, err := base64.StdEncoding.DecodeString(text)
		if err != nil {
			return fmt.Errorf("the file's Arrow schema is damaged: %w", err)
		}
		if err := guarded(func() error { f.heedDurations(schema); return nil }); err != nil {
			return err
		}
	}
	text, has := f.Lookup("pandas")
	if !has {
		return nil
	}
	var frame struct {
		Columns []struct {
			Name string `json:"field_name"`
			Type string `json:"numpy_type"`
		}
		// Each is a stored column's name, or describes a range of numbers that is not stored.
		Indexes []any `json:"index_columns"`
	}
	if err := json.Unmarshal([]byte(nonFinite.ReplaceAllString(text, "null")), &frame); err != nil {
		return fmt.Errorf("the file's description by pandas is damaged: %w", err)
	}
	for _, column := range frame.Columns {
		if i := slices.Index(f.names, strings.TrimSpace(column.Name)); i >= 0 && strings.HasPrefix(column.Type, "period[") {
			f.columns[i].kind = otherCells
		}
	}
	for _, index := range frame.Indexes {
		described, _ := index.(map[string]any)
		if name, _ := described["name"].(string); bearsOnReadings(name) && !slices.Contains(f.names, name) {
			return fmt.Errorf("pandas has not stored the index %.40q as a column; write the file with index=True", name)
		}
	}
	return nil
}

// heedDurations reads them as times of day, as their text in CSV would be. Arrow's own reader would allocate whatever a damaged schema claims.
func (f *parquetFile) heedDurations(schema []byte) {
	// These are places in the tables of Arrow's Message.fbs and Schema.fbs.
	const messageHeader, schemaFields, fieldTypeID, fieldType, durationUnit = 8, 6, 8, 10, 4
	const durationID, defaultUnit, prefixBytes = 18, 1, 8
	units := [...]time.Duration{time.Second, time.Millisecond, time.Microsecond, time.Nanosecond}
	within := func(t flatbuffers.Table, place flatbuffers.VOffsetT) (inner flatbuffers.Table) {
		t.Union(&inner, flatbuffers.UOffsetT(t.Offset(place)))
		return inner
	}
	message := schema[prefixBytes:]
	header := within(flatbuffers.Table{Bytes: message, Pos: flatbuffers.GetUOffsetT(message)}, messageHeader)
	fields := flatbuffers.UOffsetT(header.Offset(schemaFields))
	if header.VectorLen(fields) != len(f.columns) { // it was copied from another file
		return
	}
	for i := range f.columns {
		field := flatbuffers.Table{Bytes: message, Pos: header.Indirect(header.Vector(fields) + flatbuffers.UOffsetT(i*flatbuffers.SizeUOffsetT))}
		if c := &f.columns[i]; c.kind == integerCells && field.GetByteSlot(fieldTypeID, 0) == durationID {
			duration := within(field, fieldType)
			c.kind, c.duration, c.unit = clockCells, true, int64(units[duration.GetInt16Slot(durationUnit, defaultUnit)])
		}
	}
}
