package admin

import (
	"slices"
	"testing"
	"time"

	"meterline/internal/points/block"
	"meterline/internal/points/chunk"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

func TestAnAsideGivesItsExchangesApartFromItsReadings(t *testing.T) {
	var records []byte
	add := func(series []byte, at int64, value float64) {
		records = block.Append(chunk.AppendHeader(records, series), []int64{at}, []float64{value})
	}
	kept := declared.Exchange{Feeder: "1", Meter: "a", Channel: "kwh", Time: time.Unix(1767225600, 0).UTC(), Final: 5, Initial: 1}
	kept.Points(add)
	withdrawn := kept
	withdrawn.Time = kept.Time.Add(time.Hour)
	withdrawn.Withdrawn().Points(add)
	add(keys.AppendSeries(nil, "1", "b", "kwh"), 0, 7)

	rows := AsideRows{fetch: func(keys.Key) (protocol.AsideReply, error) {
		return protocol.AsideReply{Chunk: records, Last: true}, nil
	}}
	var values []float64
	for rows.Next() {
		values = append(values, rows.columns.Values...)
	}
	if rows.err != nil || !slices.Equal(values, []float64{7}) || !slices.Equal(rows.Exchanges(), []declared.Exchange{kept}) {
		t.Errorf("it gives the values %v and the exchanges %v: %v", values, rows.Exchanges(), rows.err)
	}
}
