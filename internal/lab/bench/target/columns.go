package target

import (
	"encoding/csv"
	"encoding/json"
	"io"
	"slices"
	"strconv"

	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
)

// columnReaders pick one column of numbers out of an answer. They are never timed.
var columnReaders = map[string]func(body io.Reader, name string) ([]float64, error){"csv": csvColumn, "json": jsonColumn, "arrow": arrowColumn}

func csvColumn(body io.Reader, name string) ([]float64, error) {
	rows, err := csv.NewReader(body).ReadAll()
	if err != nil {
		return nil, err
	}
	if len(rows) == 0 || !slices.Contains(rows[0], name) {
		return nil, garbled("no column %s", name)
	}
	at, column := slices.Index(rows[0], name), make([]float64, len(rows)-1)
	for i, row := range rows[1:] {
		if column[i], err = strconv.ParseFloat(row[at], 64); err != nil {
			return nil, garbled("row %q", row)
		}
	}
	return column, nil
}

func jsonColumn(body io.Reader, name string) (column []float64, err error) {
	var answer struct{ Points, Summaries []map[string]any }
	err = json.NewDecoder(body).Decode(&answer)
	for _, row := range slices.Concat(answer.Points, answer.Summaries) {
		figure, ok := row[name].(float64)
		if !ok {
			return nil, garbled("row %v", row)
		}
		column = append(column, figure)
	}
	return column, err
}

func arrowColumn(body io.Reader, name string) (column []float64, err error) {
	stream, err := ipc.NewReader(body)
	if err != nil {
		return nil, err
	}
	defer stream.Release()
	for stream.Next() {
		for _, at := range stream.Schema().FieldIndices(name) {
			switch figures := stream.RecordBatch().Column(at).(type) {
			case *array.Float64:
				column = append(column, figures.Values()...)
			case *array.Int64:
				for _, count := range figures.Int64Values() {
					column = append(column, float64(count))
				}
			}
		}
	}
	return column, stream.Err()
}

// prometheusValues reads the answer to an instant or a range query.
func prometheusValues(body io.Reader) (column []float64, err error) {
	var answer struct {
		Data struct {
			Result []struct {
				Value  *[2]json.Number
				Values [][2]json.Number
			}
		}
	}
	err = json.NewDecoder(body).Decode(&answer)
	for _, series := range answer.Data.Result {
		if series.Value != nil {
			series.Values = append(series.Values, *series.Value)
		}
		for _, sample := range series.Values {
			figure, err := sample[1].Float64()
			if err != nil {
				return nil, garbled("sample %v", sample)
			}
			column = append(column, figure)
		}
	}
	return column, err
}
