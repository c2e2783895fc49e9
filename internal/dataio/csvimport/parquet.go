package csvimport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"
	"time"

	"github.com/parquet-go/parquet-go"

	"meterline/internal/points/keys"
)

const parquetMagic = "PAR1"

// IsParquet reports whether a file begins as Parquet does. No header of CSV goes on with such a byte.
func IsParquet(start []byte) bool {
	return len(start) > len(parquetMagic) && string(start[:len(parquetMagic)]) == parquetMagic && start[len(parquetMagic)] < ' '
}

const (
	// maxDecoders row groups are decoded at once, and each at most loadsAhead crates ahead of its turn, which take 32 MB.
	maxDecoders, loadsAhead = 8, 256
)

// ReadParquet is Read for a Parquet file. It decodes row groups side by side, and gives their points in order.
func ReadParquet(in io.ReaderAt, size int64, o Options, sink Sink) (report Report, err error) {
	var file *parquet.File
	if err := guarded(func() (err error) {
		file, err = parquet.OpenFile(in, size, parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true), parquet.ReadBufferSize(64<<10))
		return err
	}); err != nil {
		return report, fmt.Errorf("it begins as a Parquet file, but is cut short or damaged: %w", err)
	}
	t, err := findParquetLayout(file, &o)
	if err != nil {
		return report, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	var decoders sync.WaitGroup
	defer decoders.Wait()
	defer cancel()
	groups := make(chan chan *parquetLoad, min(runtime.GOMAXPROCS(0), maxDecoders)-1)
	decoders.Go(func() {
		defer close(groups)
		first := 1
		for _, group := range file.RowGroups() {
			loads, decoder := make(chan *parquetLoad, loadsAhead), newGroupDecoder(t, &o, first)
			if first += int(group.NumRows()); !offer(ctx, groups, loads) {
				return
			}
			decoders.Go(func() {
				defer close(loads)
				if err := guarded(func() error { return decoder.run(ctx, group, loads) }); err != nil {
					offer(ctx, loads, &parquetLoad{crate: crate{err: err}})
				}
			})
		}
	})
	r := parquetReceiver{options: &o, sink: sink, guard: newClashGuard(sink, defaultClashLimits)}
	defer r.guard.close()
	r.guard.idsPerFeeder, r.guard.leadingCopies, r.guard.place = o.IDsPerFeeder, t.isExport, "row"
	for loads := range groups {
		for load := range loads {
			if err := r.receive(load); err != nil {
				return r.report, err
			}
		}
	}
	if err = r.guard.release(); err == nil && r.report.Points == 0 && (!t.isExport || file.NumRows() > 0) {
		err = fmt.Errorf("the file gave no reading (empty cells: %d; bad rows: %d)", r.report.EmptyCells, r.report.BadRows)
	}
	return r.report, err
}

func offer[T any](ctx context.Context, to chan<- T, item T) (taken bool) {
	select {
	case to <- item:
		return true
	case <-ctx.Done():
		return false
	}
}

// guarded turns a panic into an error, as the library trusts some of a file's bytes.
func guarded(read func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("the file is damaged: %v", cause)
		}
	}()
	return read()
}

// parquetLoad is the points of some rows. Its error, if any, is of the row after them.
type parquetLoad struct {
	crate
	report Report
	// skipped has the reasons of its first bad rows.
	skipped []error
}

var parquetLoads = sync.Pool{New: func() any { return new(parquetLoad) }}

// parquetReceiver takes the loads in the file's order.
type parquetReceiver struct {
	options *Options
	sink    Sink
	guard   *clashGuard
	report  Report
}

func (r *parquetReceiver) receive(load *parquetLoad) error {
	for i, reason := range load.skipped {
		if r.report.BadRows+i < maxBadRowNotes {
			r.options.notef("skipped %v", reason)
		}
	}
	for i := range load.points {
		p := &load.points[i]
		series := &load.series[p.series]
		var err error
		if r.guard.leadingCopies && series.Feeder != "" {
			err = r.endLeadingCopies(r.report.Points+i > 0)
		}
		if err == nil && r.options.LastWins {
			err = r.sink(*series, p.time, p.value)
		} else if err == nil {
			err = r.guard.add(p.line, series, p.time, p.value)
		}
		if err != nil {
			return err
		}
	}
	all, own := &r.report, &load.report
	all.Rows, all.Points, all.EmptyCells, all.BadRows = all.Rows+own.Rows, all.Points+len(load.points), all.EmptyCells+own.EmptyCells, all.BadRows+own.BadRows
	err := load.err
	load.reset()
	load.err, load.report, load.skipped = nil, Report{}, nil
	parquetLoads.Put(load)
	return err
}

// endLeadingCopies is that of a reader.
func (r *parquetReceiver) endLeadingCopies(hadAny bool) error {
	r.guard.leadingCopies = false
	if err := r.guard.release(); err != nil || !hadAny || r.options.Flush == nil {
		return err
	}
	return r.options.Flush()
}

// groupDecoder turns the rows of one group into points.
type groupDecoder struct {
	*parquetLayout
	options *Options
	// row is the number of the next in the file.
	row int
	// cells has some rows of each column that is read.
	cells [][]parquet.Value
	names []nameDecoder
	times timeParser
	zone  zoneTable
	// source is the last row's names, which have been checked if checked is set. channels are those of its values.
	source   keys.Series
	checked  bool
	channels []string
}

func newGroupDecoder(t *parquetLayout, o *Options, firstRow int) *groupDecoder {
	n := len(t.columns)
	return &groupDecoder{parquetLayout: t, options: o, row: firstRow, cells: make([][]parquet.Value, n), names: make([]nameDecoder, n), times: t.times.parser, zone: zoneTable{zone: o.Zone}}
}

func (d *groupDecoder) run(ctx context.Context, group parquet.RowGroup, loads chan<- *parquetLoad) error {
	chunks, readers := group.ColumnChunks(), map[int]*chunkReader{}
	for _, column := range d.read() {
		readers[column] = &chunkReader{pages: chunks[d.columns[column].leaf].Pages()}
		defer readers[column].close()
	}
	for left := group.NumRows(); left > 0; {
		rows := int(min(left, int64(max(cratePoints/len(d.values), 16))))
		for column, reader := range readers {
			var err error
			if d.cells[column], err = reader.next(rows); err != nil {
				return fmt.Errorf("%s is damaged at or after row %d: %w", d.describe(column), d.row, err)
			}
		}
		load := parquetLoads.Get().(*parquetLoad)
		for i := 0; i < rows && load.err == nil; i, d.row = i+1, d.row+1 {
			before, empty := len(load.points), load.report.EmptyCells
			if err := d.decodeRow(i, load); err != nil {
				load.points, load.report.EmptyCells = load.points[:before], empty
				d.reject(err, load)
			} else {
				load.report.Rows++
			}
		}
		if failed := load.err != nil; !offer(ctx, loads, load) || failed {
			return nil
		}
		left -= int64(rows)
	}
	return nil
}

func (d *groupDecoder) reject(reason error, load *parquetLoad) {
	reason = fmt.Errorf("row %d: %w", d.row, reason)
	if _, ambiguous := errors.AsType[ambiguity](reason); ambiguous {
		load.err = reason
	} else if !d.options.SkipBadRows {
		load.err = fmt.Errorf("%w (--skip-bad-rows leaves such rows out)", reason)
	} else if load.report.BadRows++; len(load.skipped) < maxBadRowNotes {
		load.skipped = append(load.skipped, reason)
	}
}

func (d *groupDecoder) decodeRow(i int, load *parquetLoad) error {
	if d.markColumn != none && !d.cells[d.markColumn][i].IsNull() {
		return ambiguity{errPartialExport}
	}
	at, err := d.timeIn(i)
	if err != nil {
		return fmt.Errorf("%s: %w", d.describe(d.timeColumn), err)
	}
	if err := d.readNames(i); err != nil {
		return err
	}
	for n, v := range d.values {
		value, present, err := d.columns[v.index].number(&d.cells[v.index][i])
		if err != nil {
			return fmt.Errorf("%s: %w", d.describe(v.index), err)
		}
		// As in CSV, NaN is a value only in the long form. A data frame has it for an empty cell.
		if !present || value != value && !d.namedByRow {
			load.report.EmptyCells++
			continue
		}
		load.add(d.row, &keys.Series{Feeder: d.source.Feeder, Meter: d.source.Meter, Channel: d.channels[n]}, at, value)
	}
	return nil
}

func (d *groupDecoder) readNames(i int) error {
	name := func(column int, otherwise string) string {
		if column == none {
			return otherwise
		}
		return d.names[column].text(&d.columns[column], &d.cells[column][i])
	}
	s := keys.Series{Feeder: name(d.feederColumn, d.options.Feeder), Meter: name(d.meterColumn, d.options.Meter)}
	for _, column := range d.channelColumns {
		s.Channel = joinChannel(s.Channel, name(column, ""))
	}
	if d.checked && s == d.source {
		return nil
	}
	d.checked = false
	if s.Meter == "" {
		return errors.New("the meter is empty")
	} else if s.Channel == "" && len(d.channelColumns) > 0 && d.values[0].channel == "" && !d.isExport {
		return errors.New("the channel is empty")
	}
	err := cmp.Or(keys.CheckName("feeder", s.Feeder, keys.MaxIDLength), keys.CheckName("meter", s.Meter, keys.MaxIDLength))
	d.channels = d.channels[:0]
	for _, v := range d.values {
		channel := joinChannel(v.channel, s.Channel)
		d.channels, err = append(d.channels, channel), cmp.Or(err, keys.CheckName("channel", channel, keys.MaxChannelLength))
	}
	d.source, d.checked = s, err == nil
	return err
}

func (d *groupDecoder) timeIn(i int) (int64, error) {
	s, err := d.columns[d.timeColumn].stamp(&d.cells[d.timeColumn][i], &d.times)
	if err != nil {
		return 0, err
	}
	if d.nanosColumn != none {
		exact := &d.cells[d.nanosColumn][i]
		if past := uint64(exact.Int64() - s.nanos); exact.IsNull() || past >= 1000 {
			return 0, ambiguity{fmt.Errorf("it disagrees with %s; pass --ignore-column for the one that is wrong", d.describe(d.nanosColumn))}
		}
		s.nanos = exact.Int64()
	}
	if !s.local || d.zone.zone == nil {
		return s.nanos, nil
	}
	at, err := d.zone.place(s)
	switch {
	case err != nil || at.early == at.late || d.options.RepeatedHour == FirstPass:
		return at.early, err
	case d.options.RepeatedHour == SecondPass:
		return at.late, nil
	}
	return 0, ambiguity{fmt.Errorf("%s comes twice in %s; pass --repeated-hour first or second, or write the times with their zone", time.Unix(0, s.nanos).UTC().Format(time.DateTime), d.zone.zone)}
}
