package admin

import (
	"math"
	"slices"
	"testing"
	"time"

	"meterline/internal/caller/exchange"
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
	old := kept
	old.Meter = "b"
	at, beside := kept.Time.UnixNano(), keys.AppendSeries(nil, "1", "b", keys.ExchangeChannel("kwh"))
	for i, value := range []float64{5, 1, float64(exchange.Confined)} {
		add([]byte(keys.ExchangeSeries(keys.Series{Feeder: "1", Meter: "a", Channel: "kwh"})), at+int64(i), value)
	}
	add([]byte(keys.Setting("retention").Start.Series+"1h"), 1, 0)
	for i, value := range []float64{5, 1, math.NaN(), math.NaN()} { // the second is withdrawn
		add(beside, at+int64(i/2)*int64(time.Hour)+int64(i%2), value)
	}
	add(keys.AppendSeries(nil, "1", "b", "kwh"), 0, 7)

	rows := AsideRows{fetch: func(keys.Key) (protocol.AsideReply, error) {
		return protocol.AsideReply{Chunk: records, Last: true}, nil
	}}
	var values []float64
	for rows.Next() {
		values = append(values, rows.columns.Values...)
	}
	if rows.err != nil || !slices.Equal(values, []float64{7}) || !slices.Equal(rows.Exchanges(), []declared.Exchange{kept, old}) {
		t.Errorf("it gives the values %v and the exchanges %v: %v", values, rows.Exchanges(), rows.err)
	}
}
