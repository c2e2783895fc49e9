package gather

import (
	"time"

	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// load is one offer to a relay, whose mu guards all that changes.
type load struct {
	batch  batch.Batch
	bytes  int
	cameAt time.Duration
	era    whereabouts.Stamp
	// ids and notify are those under which entries are to be looked up.
	ids    declared.IDs
	notify bool

	points []progress
	// So many points are ready, and so many have no fate yet.
	ready, left int
	// overdue means that its time is up, so that no point may wait again.
	overdue bool
	// abandoned means that a point in doubt has been given up for its range's silence.
	abandoned bool
	horizon   int64
	// listed is the greatest fence that its entries have met.
	listed whereabouts.Stamp
	answer func(*protocol.GatherReply)
}

// progress is what has become of one point.
type progress struct {
	stage stage
	fate  protocol.Fate
	// doubted means that an attempt may have saved it, or may yet.
	doubted bool
	// setbacks counts the times that a leader has turned it back.
	setbacks uint8
}

// stage says who has a point. Only a flight may move one that is flying, since only it knows what it is about to send.
type stage uint8

const (
	// ready: the next flight takes it.
	ready stage = iota
	// waiting: for its meter's entry, or for its range to answer an earlier piece.
	waiting
	flying
	// settled: it has its fate.
	settled
)

// ref names a point of a load.
type ref struct {
	*load
	position int32
}

func (p ref) progress() *progress { return &p.points[p.position] }

func newLoad(now time.Duration, request *protocol.GatherRequest, bytes int, answer func(*protocol.GatherReply)) *load {
	era, _ := request.Era.Get()
	count := batch.Batch(request.Batch).Len()
	return &load{
		batch: request.Batch, bytes: bytes, cameAt: now, era: whereabouts.Stamp(era), ids: request.IDs, notify: request.Notify,
		points: make([]progress, count), ready: count, left: count, horizon: keys.MinTime, answer: answer,
	}
}

func (l *load) dueAt() time.Duration { return l.cameAt + answerBy }

// board appends its ready points to a flight's.
func (l *load) board(refs []ref) []ref {
	for i := 0; l.ready > 0; i++ {
		if p := &l.points[i]; p.stage == ready {
			p.stage, l.ready, refs = flying, l.ready-1, append(refs, ref{l, int32(i)})
		}
	}
	return refs
}

// unsaved calls Again the points that have no fate yet, which only entries may be.
func (l *load) unsaved() (stretches []protocol.Stretch) {
	for position, p := range l.points {
		if p.stage != settled {
			p.fate = protocol.Again
		}
		switch i, last := uint32(position), len(stretches)-1; {
		case p.fate == protocol.Saved:
		case last >= 0 && stretches[last].To == i && stretches[last].Fate == p.fate:
			stretches[last].To++
		default:
			stretches = append(stretches, protocol.Stretch{From: i, To: i + 1, Fate: p.fate})
		}
	}
	return stretches
}
