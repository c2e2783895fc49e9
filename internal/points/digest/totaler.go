package digest

import (
	"bytes"

	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

// maxTotalBytes fits a frame. It has room for MaxRows loads, and two parts that were ended for their size.
const maxTotalBytes = 15 << 20

// totaler makes one frame of a total after another. It adds up the series that
// a frame holds whole, and sends a Part of any other.
type totaler struct {
	series Integrator
	total  Total
	// stepper, if set, takes the loads in place of the body.
	stepper Stepper
	// group is the key of the series in total, with no channel.
	group, nextGroup []byte
	overflowed       bool
	key, labelled    []byte
	payload          []byte
}

// addRun returns its work, in a frame's bytes.
func (t *totaler) addRun(r *run.Run, from, to int64) (work int, err error) {
	g := &t.series
	skimmed, err := g.addRun(r, from, to)
	switch w := &g.Spec.Window; {
	case skimmed && g.Spec.Increase:
		g.register.work += bytesPerAddedRun
		return 0, err
	case !skimmed && r.Last >= w.From && r.First < w.To:
		work = r.Count() / addedPerByte
	}
	return bytesPerAddedRun + work, err
}

// endSeries appends a record to body, unless the series is whole.
func (t *totaler) endSeries(body, series []byte, from, to int64, ended bool) ([]byte, error) {
	g := &t.series
	if err := g.settle(from, to); err != nil {
		return body, err
	}
	feeder, meter, channel, _ := keys.Cut(series)
	none := keys.AppendID(make([]byte, 0, 1), "")
	ids := [...][2][]byte{AllTogether: {none, none}, EachFeeder: {feeder, none}, EachMeter: {feeder, meter}}[g.Spec.Group]
	if t.nextGroup = append(append(append(t.nextGroup[:0], keys.SpacePoints), ids[0]...), ids[1]...); !bytes.Equal(t.nextGroup, t.group) {
		body = t.sendLoads(body)
		t.group, t.nextGroup = t.nextGroup, t.group
	}
	if name, known := t.nameOf(series, channel); known && ended && !g.cut && g.Spec.Exchanges.cover(series) {
		t.total.AddShares(g.Spec, name, g.Finish())
	} else {
		part := g.part()
		t.payload = appendPart(t.payload[:0], &part)
		body = appendPayloadRecord(body, series, t.payload)
	}
	t.overflowed = t.overflowed || max(len(g.List), t.total.Len()) > MaxRows
	return body, g.Err()
}

func (t *totaler) sendLoads(body []byte) []byte {
	for _, total := range t.total.Take() {
		t.total.spare = total.Loads[:0] // the next meter will likely have as many
		if t.stepper != nil {
			t.key = append(append(t.key[:0], t.group...), total.Channel...)
			t.stepper.AddLoads(t.key, total.Loads)
			continue
		}
		layout := layoutOf(total.Loads)
		t.key, t.payload = append(append(layout.appendTags(t.key[:0]), t.group...), total.Channel...), appendLoads(t.payload[:0], total.Loads, layout)
		body = appendPayloadRecord(body, t.key, t.payload)
	}
	return body
}

// endFrame appends the last loads to body.
func (t *totaler) endFrame(body []byte) []byte {
	if body = t.sendLoads(body); t.overflowed || len(body) > maxTotalBytes {
		return appendPayloadRecord(body[:1], overflowKey, nil)
	}
	return body
}
