package digest

import (
	"bytes"
	"sync"

	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

const (
	// A frame ends once it has taken about as long to make as its bytes would
	// to send, so that a busy keeper is not mistaken for a silent one.
	pointsPerByte = 4
	bytesPerRun   = 64
	bytesPerName  = 512
	// A total repeats its loads in every frame, so its frames take a few times longer.
	addedPerByte, bytesPerAddedRun = 16, 32
	// A share counts for a fifth of its bytes, since it is sent only if the frame cuts its series.
	bytesPerShare = 8
	// So does a register's block, for one in storedBytesPerByte.
	storedBytesPerByte = 8
)

// Builder is the keeper's side: it turns a scan's runs into the bodies of its frames.
type Builder struct {
	spec      *Spec
	kind      Kind
	selection keys.Selection
	folder    Folder
	// passHours says that a block's stored hours are the very rows that are asked for.
	passHours bool

	body              []byte
	work, workPerByte int
	// series is being read, and rows is what it has given in this frame.
	series   []byte
	from, to int64
	rows     []Row
	// start is where this frame's keys begin.
	start    keys.Key
	totaler  totaler
	last     lastReading
	outliner outliner
	edger    edger
	ender    ender
	trimmer  Trimmer
	sharer   sharer
	loner    loner
	mask     Mask
	// stepper is set if the spec has Steps.
	stepper Stepper
	key     []byte
	// wanted is the meters whose keys may still come, if picks is set.
	wanted []string
	picks  bool
	// firstEntry is that of the latest meter, if the spec has FirstTwo.
	firstEntry []byte
	// aside is those of the spec that may still come.
	aside []string
}

var builders = sync.Pool{New: func() any { return new(Builder) }}

// NewBuilder starts the reply to a checked spec. It must be closed.
func NewBuilder(spec *Spec, selection keys.Selection) *Builder {
	b := builders.Get().(*Builder)
	b.spec, b.kind, b.selection, b.folder.Buckets = spec, spec.Kind, selection, &spec.Buckets
	b.folder.edges, b.wanted, b.picks = b.folder.edges[:0], spec.Meters, spec.Picks()
	b.aside, b.firstEntry = spec.Aside, b.firstEntry[:0]
	b.totaler.series.Spec, b.totaler.series.known, b.totaler.overflowed = spec, b.totaler.series.known[:0], false
	b.workPerByte, b.passHours = 1, spec.Kind == Summaries && spec.Buckets.areUTCHours()
	return b
}

// Kind returns what the runs are reduced to.
func (b *Builder) Kind() Kind { return b.kind }

// HasSteps reports whether steps take some of that out of the body.
func (b *Builder) HasSteps() bool { return b.stepper != nil }

// Begin starts the frame whose keys begin at start.
func (b *Builder) Begin(start keys.Key) {
	b.body, b.series, b.rows = append(b.body[:0], version), b.series[:0], b.rows[:0]
	b.start, b.work, b.edger.passed, b.ender.named = start, 0, -1, b.ender.named[:0]
	b.totaler.series.Reset()
	if b.sharer.last = b.sharer.last[:0]; b.stepper != nil {
		b.stepper.Begin(start)
	}
}

// Add takes the next run. No series before skipTo is of any more use.
func (b *Builder) Add(r *run.Run) (skipTo []byte, err error) {
	if b.picks {
		if skipTo = b.skipUnwanted(r.Series); skipTo != nil {
			return skipTo, nil
		}
	}
	if b.kind == Entries {
		return b.addEntry(r.Series), nil
	}
	if b.kind == SharedEntries {
		b.body, b.work = b.sharer.add(b.body, r.Series), b.work+len(r.Series)
		return nil, nil
	}
	if b.kind == Probed {
		return nil, b.addProbed(r)
	}
	if b.kind == ExchangePoints {
		return b.addExchangePoints(r)
	}
	begins := !bytes.Equal(r.Series, b.series)
	if begins {
		if skipTo = b.skipAside(r.Series); skipTo != nil {
			return skipTo, nil
		}
		if skipTo = b.skipUnlabelled(r.Series); skipTo != nil {
			return skipTo, nil
		}
		if keys.HoldsExchanges(r.Series) {
			return nil, b.passExchanges(r)
		}
	}
	if b.kind.Lists() {
		b.body = appendRecord(b.body, r.Series, nil)
		b.work += bytesPerName
		after := byte(0xff)
		if b.kind == Channels {
			after = 0 // a longer name is another channel
		}
		b.key = append(append(b.key[:0], Name(b.kind, r.Series)...), after)
		return b.key, nil
	}
	if begins {
		if err := b.endSeries(true); err != nil {
			return nil, err
		}
		b.series = append(b.series[:0], r.Series...)
		b.from, b.to = b.selection.Window(r.Series)
		if b.mask.Begin(b.spec, r.Series); b.kind == Totals {
			b.totaler.series.begin(b.beganEarlier())
			b.totaler.series.NoteSeries(string(b.series))
		} else if b.kind == Ends {
			b.beginEnds()
		}
	}
	if r, err = b.mask.run(r); err != nil || r == nil {
		b.work += bytesPerRun
		return nil, err
	}
	if b.kind == Stepped {
		return nil, b.stepper.AddRun(r, b.from, b.to)
	}
	if b.kind == Fringes {
		b.work += bytesPerRun + len(r.Times)/pointsPerByte
		b.edger.addRun(r)
		return nil, nil
	}
	if b.kind == Ends {
		if b.work += bytesPerRun; b.ender.watch.watches && r.Figures == nil {
			b.work += r.Count() / addedPerByte
		}
		return b.addToEnds(r)
	}
	if b.kind == Lone {
		return b.addLone(r), nil
	}
	if b.kind == Stays {
		b.addToStays(r)
		return nil, nil
	}
	if b.kind == Latest {
		b.work += bytesPerRun + len(r.Block)
		return nil, b.last.addRun(r, b.from, b.to)
	}
	if b.kind == Totals {
		if b.totaler.overflowed {
			return []byte(keys.Everything.End.Series), nil
		}
		work, err := b.totaler.addRun(r, b.from, b.to)
		b.work += work
		return nil, err
	}
	b.work += bytesPerRun + r.Count()/pointsPerByte
	if b.kind == Courses {
		return nil, b.outliner.addRun(r, b.from, b.to, b.spec.HasUniqueIDs())
	}
	if b.passHours && r.Hours != nil && b.from <= r.First && r.Last < b.to {
		if count, _, _ := r.Hours.Extent(); count > 0 {
			b.sendRows()
			b.body = appendPayloadRecord(b.body, b.series, r.Hours)
			return nil, nil
		}
	}
	b.rows, err = b.folder.Run(b.rows, r, b.from, b.to)
	return nil, err
}

// Foresee takes the series of the next run. A register's work is done at its end, which would otherwise fill the frame just after the next has begun.
// That one would then be cut, and sent as its blocks.
func (b *Builder) Foresee(series []byte) error {
	if b.kind != Totals || !b.spec.Increase || bytes.Equal(series, b.series) || keys.HoldsExchanges(series) {
		return nil
	}
	err := b.endSeries(true)
	b.series = b.series[:0]
	b.totaler.series.Reset()
	return err
}

// beganEarlier reports whether the series has keys before this frame's.
func (b *Builder) beganEarlier() bool {
	return string(b.series) == b.start.Series && b.start.Time != keys.MinTime
}

// Name returns the part of a series key that a listing of the given kind tells apart.
func Name(kind Kind, series []byte) []byte {
	feeder, meter, _, _ := keys.Cut(series)
	switch kind {
	case Feeders:
		return series[:1+len(feeder)]
	case Meters:
		return series[:1+len(feeder)+len(meter)]
	}
	return series
}

// endSeries is told whether the series ends in this frame.
func (b *Builder) endSeries(ended bool) (err error) {
	switch {
	case len(b.series) == 0:
	case b.kind == Totals:
		b.body, err = b.totaler.endSeries(b.body, b.series, b.from, b.to, ended)
		b.work += len(b.totaler.series.List)/pointsPerByte + b.totaler.series.register.work
	case b.kind == Latest:
		err = b.sendLatest(ended && !b.beganEarlier())
	case b.kind == Courses:
		b.body = b.outliner.endSeries(b.body, b.series)
	case b.kind == Stays:
		err = b.sendStays()
	case b.kind == Ends:
		b.sendEnds(ended && !b.beganEarlier())
	case b.kind == Fringes:
		err = b.sendEdges(ended && !b.beganEarlier())
	case b.kind == Lone:
		err = b.sendLone()
	default:
		b.sendRows()
	}
	return err
}

func (b *Builder) sendRows() {
	if len(b.rows) > 0 {
		b.body, b.rows = appendRecord(b.body, b.series, b.rows), b.rows[:0]
	}
}

// SetWorkPerByte keeps a frame that has little room from being shorter in time too. It would repeat its totals more often.
func (b *Builder) SetWorkPerByte(work int) { b.workPerByte = work }

// Size is the frame's bytes so far, or their like in work if that is more.
func (b *Builder) Size() int {
	series, stepped := &b.totaler.series, 0
	if b.stepper != nil {
		stepped = b.stepper.Size()
	}
	if !b.spec.Labels.IsZero() {
		stepped = b.totaler.total.Len() * bytesPerLabelledLoad / b.workPerByte
	}
	return max(stepped, b.work/b.workPerByte, len(b.body)+len(b.rows)*rowBytes, len(series.List)*bytesPerShare, series.register.bytes/storedBytesPerByte)
}

// End returns the body of the frame whose keys stop before end. It is valid until Begin or Close.
func (b *Builder) End(end keys.Key) ([]byte, error) {
	err := b.endSeries(string(b.series) != end.Series)
	if b.body = seal(b.sharer.end(b.totaler.endFrame(b.body))); b.stepper != nil {
		b.body = appendEntries(b.body, b.stepper.End(end))
	}
	return b.body, err
}

// Close gives the builder's memory to the next one.
func (b *Builder) Close() {
	b.totaler.series.Reset()
	b.edger.reset()
	b.trimmer.reset()
	b.spec, b.stepper, b.totaler.stepper, b.aside, b.ender.seen = nil, nil, nil, nil, ends{}
	b.last, b.outliner.course, b.wanted = lastReading{decoded: b.last.decoded}, Course{}, nil
	b.selection, b.folder.Buckets, b.totaler.series.Spec, b.totaler.total = keys.Selection{}, nil, nil, Total{}
	builders.Put(b)
}
