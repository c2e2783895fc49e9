package export

import (
	"encoding/binary"
	"math"
	"time"
)

// timeText writes times as time.RFC3339Nano does in UTC. Readings come in
// order, so it formats the date and hour once and then only what follows.
type timeText struct {
	// hour is "2006-01-02T15:" for the hour that begins at hourStart, in Unix seconds.
	hour                [16]byte
	hourStart, dayStart int64
}

const hourLayout = "2006-01-02T15:"

// minutesAndSeconds holds "04:05Z" for each second of an hour.
var minutesAndSeconds = func() (table [3600]uint64) {
	for i := range table {
		m, s := byte(i/60), byte(i%60)
		table[i] = binary.LittleEndian.Uint64([]byte{'0' + m/10, '0' + m%10, ':', '0' + s/10, '0' + s%10, 'Z', 0, 0})
	}
	return table
}()

// hourNanos returns when the hour of the last time began, unless there was none or that is before any time.
func (t *timeText) hourNanos() (nanos int64, ok bool) {
	return t.hourStart * 1e9, t.hour[0] != 0 && t.hourStart > math.MinInt64/1_000_000_000
}

func (t *timeText) moveTo(seconds int64) {
	const day = 24 * 3600
	into := (seconds%day + day) % day
	if t.hour[0] == 0 || seconds-into != t.dayStart {
		t.dayStart = seconds - into
		time.Unix(seconds, 0).UTC().AppendFormat(t.hour[:0], hourLayout)
	}
	hour := byte(into / 3600)
	t.hour[len("2006-01-02T")], t.hour[len("2006-01-02T1")] = '0'+hour/10, '0'+hour%10
	t.hourStart = seconds - into%3600
}

func (t *timeText) append(dst []byte, nanos int64) []byte {
	seconds, fraction := nanos/1e9, nanos%1e9
	if fraction < 0 {
		seconds, fraction = seconds-1, fraction+1e9
	}
	if uint64(seconds-t.hourStart) >= 3600 || t.hour[0] == 0 {
		t.moveTo(seconds)
	}
	end := len(dst) + len(hourLayout)
	dst = append(dst, t.hour[:]...)[:end]
	dst = binary.LittleEndian.AppendUint64(dst, minutesAndSeconds[seconds-t.hourStart])
	if fraction == 0 {
		return dst[:end+len("04:05Z")]
	}
	dst = append(dst[:end+len("04:05")], '.')
	for ; fraction != 0; fraction = fraction % 1e8 * 10 {
		dst = append(dst, '0'+byte(fraction/1e8))
	}
	return append(dst, 'Z')
}
