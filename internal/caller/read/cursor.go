package read

import (
	"bytes"
	"fmt"
	"strings"
	"sync"

	"meterline/internal/caller/scan"
	"meterline/internal/points/block"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// Columns is a run of consecutive points of one series.
type Columns struct {
	Feeder, Meter, Channel string
	// Times are nanoseconds since 1970, ascending. There is at least one, and as many Values.
	Times  []int64
	Values []float64
}

// A window holds one block, so that it is still in the processor's cache when it is read.
var decodedPool = sync.Pool{New: func() any { return new(block.Window) }}

// cursor decodes a scan a block at a time.
type cursor struct {
	scan *scan.Scan
	// blocks or parts come first, if they have been fetched in its place.
	blocks []stayBlock
	parts  []Part
	// Columns holds the points of the current block that have not been taken.
	Columns
	buffer *block.Window
	// time and value hold the point, if the scan is for last readings.
	time   [1]int64
	value  [1]float64
	series []byte
	// The bytes of series from meterAt to channelAt are a number, which is all that changes from one meter to the next. They are zero if its id is text.
	meterAt, channelAt int
	// names is an arena for the strings in Columns, which would otherwise cost
	// an allocation each. A Builder never changes what it has handed out.
	names strings.Builder
	// guesses, if set, may learn from it. lesson is set while the meters of this feeder are being learnt.
	guesses *guesses
	lesson  *lesson
}

func (c *cursor) step() { c.scan.Step() }

// fill makes sure that the cursor holds a point.
func (c *cursor) fill() scan.Progress {
	for ; len(c.Times) == 0 && len(c.blocks) > 0; c.blocks = c.blocks[1:] {
		if b := &c.blocks[0].Clipped; b.From < b.To {
			if err := c.decode(b); err != nil {
				c.scan.Env.Doom(err)
				return scan.Waiting
			}
		}
	}
	for len(c.Times) == 0 {
		if state := c.scan.Next(); state != scan.Ready {
			return state
		}
		if c.scan.Digest != nil {
			c.name(c.scan.Records.Series())
			c.time[0], c.value[0] = c.scan.Records.Reading()
			c.Times, c.Values = c.time[:], c.value[:]
		} else if err := c.decode(&c.scan.Blocks.Clipped); err != nil {
			c.scan.Env.Doom(err)
			return scan.Waiting
		}
	}
	return scan.Ready
}

func (c *cursor) decode(b *scan.Clipped) error {
	if c.buffer == nil {
		c.buffer = decodedPool.Get().(*block.Window)
	}
	c.buffer.From, c.buffer.To = b.From, b.To
	var err error
	if c.Times, c.Values, err = c.buffer.Decode(b.Block); err != nil {
		return fmt.Errorf("cannot decode a block of %s: %w", keys.First(string(b.Series)), err)
	}
	c.name(b.Series)
	return nil
}

func (c *cursor) name(series []byte) {
	if a, b := c.meterAt, c.channelAt; a > 0 && len(series) == len(c.series) && string(series[:a+1]) == string(c.series[:a+1]) && string(series[b:]) == string(c.series[b:]) {
		if string(series[a:b]) != string(c.series[a:b]) {
			copy(c.series[a:b], series[a:b])
			var text [32]byte
			c.Meter = c.keep(keys.AppendIDText(text[:0], series[a:b]))
			c.lesson.add(c.Meter)
		}
	} else if !bytes.Equal(series, c.series) {
		c.nameAnew(series)
	}
}

func (c *cursor) nameAnew(series []byte) {
	feeder, meter, channel, _ := keys.Cut(series)
	if c.meterAt, c.channelAt = 0, 0; keys.NumberLimit(meter) > 0 {
		c.meterAt, c.channelAt = 1+len(feeder), len(series)-len(channel)
	}
	var text [keys.MaxIDLength]byte
	if !bytes.HasPrefix(c.series, series[:1+len(feeder)]) {
		c.rename(&c.Feeder, keys.AppendIDText(text[:0], feeder))
		if c.guesses != nil && series[0] == keys.SpacePoints {
			if c.endLesson(); c.guesses.wants(c.Feeder) {
				c.lesson = &lesson{feeder: c.Feeder}
			}
		}
	}
	c.series = append(c.series[:0], series...)
	c.rename(&c.Meter, keys.AppendIDText(text[:0], meter))
	c.rename(&c.Channel, channel)
	c.lesson.add(c.Meter)
}

func (c *cursor) endLesson() {
	if c.lesson != nil {
		c.guesses.teach(c.lesson)
		c.lesson = nil
	}
}

// nextPart moves the next record of a digest into out.
func (c *cursor) nextPart(out *Part) scan.Progress {
	if len(c.parts) > 0 {
		*out, c.parts = c.parts[0], c.parts[1:]
		return scan.Ready
	}
	state := c.scan.Next()
	if state != scan.Ready {
		return state
	}
	record := &c.scan.Records
	out.Elsewhere, out.Crowded = false, c.scan.Digest.Absences
	if name, total := record.Total(); total {
		out.Form, out.Series, out.Loads = LoadsForm, name, record.AppendLoads(out.Loads[:0])
		if record.Overflowed() {
			c.scan.Env.Doom(ErrTotalTooLarge)
			return scan.Waiting
		}
		return scan.Ready
	}
	c.name(record.Series())
	out.Form, out.Series = KeptForm, keys.Series{Feeder: c.Feeder, Meter: c.Meter, Channel: c.Channel}
	switch c.scan.Digest.Kind {
	case digest.Totals:
		record.ReadPart(&out.Stretch) // checked with its frame
	case digest.Fringes:
		out.Edges, out.Adjoins = record.AppendEdges(out.Edges[:0]), record.Adjoins()
	case digest.Courses:
		out.Course = record.Course()
	case digest.Ends:
		out.Edges, out.Trend = record.AppendEnds(out.Edges[:0])
		if out.Rows = out.Rows[:0]; len(out.Edges) == 0 {
			out.Rows = record.AppendRows(out.Rows)
		}
	default:
		out.Rows = record.AppendRows(out.Rows[:0])
	}
	return scan.Ready
}

func (c *cursor) rename(name *string, text []byte) {
	if *name != string(text) {
		*name = c.keep(text)
	}
}

func (c *cursor) keep(text []byte) string {
	if size := c.names.Cap(); size-c.names.Len() < len(text) {
		c.names.Reset()
		c.names.Grow(max(min(4*size, 4096), len(text), 32))
	}
	start := c.names.Len()
	c.names.Write(text)
	return c.names.String()[start:]
}

// take moves the next n points into out.
func (c *cursor) take(n int, out *Columns) {
	*out = c.Columns
	out.Times, out.Values = c.Times[:n:n], c.Values[:n:n]
	c.drop(n)
}

func (c *cursor) drop(n int) { c.Times, c.Values = c.Times[n:], c.Values[n:] }

func (c *cursor) close() {
	c.scan.Close()
	c.endLesson()
	if c.buffer != nil {
		decodedPool.Put(c.buffer)
	}
	c.buffer, c.Columns = nil, Columns{}
}
