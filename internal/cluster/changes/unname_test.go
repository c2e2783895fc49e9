package changes

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"testing"

	"meterline/internal/points/keys"
)

func TestAnUnnamedRecordLacksErasedMetersAndIsNeverShort(t *testing.T) {
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 0))
		r, stored, copies := &Record{Limit: []int{3000, DefaultLimit}[seed%2]}, map[keys.Key]uint64{}, []map[keys.Key]uint64{{}}
		for index := uint64(1); index <= 100; index++ {
			meter, at := random.IntN(12)*75, random.Int64N(64)*quarter
			if random.IntN(4) > 0 {
				point := keys.Key{Series: seriesOf(meter, "secret"), Time: at}
				stored[point] = index
				r.Write(index, outlineOf([]keys.Key{point}))
				copies = append(copies, maps.Clone(stored))
				continue
			}
			removed := []keys.Selection{{Span: keys.Under(seriesOf(meter, "")), From: at, To: keys.MaxTime, Channels: []string{"secret"}}, {Span: keys.Under(seriesOf(meter+75, "")), To: at / 2}}
			r.Remove(index, removed...)
			maps.DeleteFunc(stored, func(p keys.Key, _ uint64) bool { return has(&removed[0], p) || has(&removed[1], p) })
			if copies = append(copies, maps.Clone(stored)); random.IntN(2) == 0 {
				continue
			}
			r.Unname()
			if encoded, _ := r.MarshalMsg(nil); r.FirstNamed() != 0 || r.Limit == DefaultLimit && (bytes.Contains(encoded, []byte(seriesOf(meter, ""))) || bytes.Contains(encoded, []byte("secret"))) {
				t.Fatalf("seed %d: meter %d is still in %+v", seed, meter, r)
			}
			if later := r.Part(allPoints.Span, index); len(later.Removed)+len(later.Written) > 0 {
				t.Fatalf("seed %d: a reader who has had the delete gets %+v", seed, later)
			}
			for since := r.Since; since < index; since++ {
				if err := pull(r, since, allPoints.Span, copies[since], stored); err != nil {
					t.Fatalf("seed %d, from index %d to %d: %v", seed, since, index, err)
				}
			}
		}
	}
}

func TestAnUnnamedBoxLosesNoMeterWhenItIsWidenedOrJoined(t *testing.T) {
	for _, limit := range []int{DefaultLimit, 300} {
		r, stored := &Record{Limit: limit}, map[keys.Key]uint64{}
		write := func(index uint64, at int64, meters ...int) {
			var points []keys.Key
			for _, meter := range meters {
				points = append(points, keys.Key{Series: seriesOf(meter, "kw"), Time: at})
				stored[points[len(points)-1]] = index
			}
			r.Write(index, outlineOf(points))
		}
		write(1, 99*quarter, 10, 20, 30, 40)
		r.Remove(2, keys.Selection{Span: keys.Under(seriesOf(10, "")), To: 1}, keys.Selection{Span: keys.Under(seriesOf(40, "")), To: 1})
		r.Unname()
		for i := range int64(20) {
			write(uint64(3+i), 1+(99+i*i)*quarter, 20)
			if err := pull(r, 0, allPoints.Span, map[keys.Key]uint64{}, stored); err != nil {
				t.Fatalf("with room for %d bytes, after %d writes: %v", limit, i+1, err)
			}
		}
	}
}

func TestARecordWithUnnamedChannelsLacksThemAndIsNeverShort(t *testing.T) {
	r, stored := New(0), map[keys.Key]uint64{}
	for i, channel := range []string{"secret", "kw"} {
		point := keys.Key{Series: seriesOf(10, channel), Time: quarter}
		stored[point] = uint64(1 + i)
		r.Write(stored[point], outlineOf([]keys.Key{point}))
	}
	copied, removed := maps.Clone(stored), keys.Selection{Span: allPoints.Span, To: keys.MaxTime, Channels: []string{"secret"}}
	r.Remove(3, removed)
	maps.DeleteFunc(stored, func(p keys.Key, _ uint64) bool { return has(&removed, p) })
	if r.FirstNamed() != 3 || r.FirstOfMeter() != 0 {
		t.Fatalf("it is not a delete of a channel alone: %+v", r)
	}
	r.UnnameChannels()
	if encoded, _ := r.MarshalMsg(nil); r.FirstNamed() != 0 || bytes.Contains(encoded, []byte("secret")) {
		t.Errorf("the channel is still in %+v", r)
	}
	if err := pull(r, 2, allPoints.Span, copied, stored); err != nil {
		t.Error(err)
	}
}

func TestARecordWithUnnamedChannelsLacksThoseOfExchanges(t *testing.T) {
	exchange := func(meter, channel string) keys.Key {
		return keys.Key{Series: keys.ExchangeSeries(keys.Series{Feeder: "1", Meter: meter, Channel: channel}), Time: quarter}
	}
	first, last := exchange("2", "secret"), exchange("3", "secret")
	for _, span := range []keys.Span{
		{Start: first, End: keys.Key{Series: first.Series, Time: quarter + 1}},
		{Start: first, End: keys.Exchanges("2").End},
		{Start: keys.Exchanges("2").Start, End: keys.Key{Series: last.Series, Time: quarter + 1}},
	} {
		r, stored := New(0), map[keys.Key]uint64{}
		for i, point := range []keys.Key{exchange("2", "kwh"), first, exchange("2", "var"), last, exchange("3", "var")} {
			stored[point] = uint64(1 + i)
			r.Write(stored[point], outlineOf([]keys.Key{point}))
		}
		copied, removed := maps.Clone(stored), keys.Selection{Span: span, To: 9 * quarter}
		r.Remove(6, removed)
		maps.DeleteFunc(stored, func(p keys.Key, _ uint64) bool { return has(&removed, p) })
		if r.FirstNamed() != 6 {
			t.Errorf("a purge would not wait for %v", span)
		}
		r.UnnameChannels()
		if encoded, _ := r.MarshalMsg(nil); r.FirstNamed() != 0 || bytes.Contains(encoded, []byte("secret")) {
			t.Errorf("the channel is still in %+v", r)
		}
		if err := pull(r, 5, keys.Space(keys.SpaceExchanges), copied, stored); err != nil {
			t.Error(err)
		}
	}
}
