package protocol

import (
	"iter"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/cluster/receipts"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple GatherPlan Youth GatherSpan GatherRequest GatherReply Stretch
//msgp:replace declared.IDs with:uint8
//msgp:limit arrays:1048576

// GatherPlan.Pace is a multiple of MinWavePace, up to MaxWavePace. That is also how a large cluster is known.
const (
	MinWavePace = 25 * time.Millisecond
	MaxWavePace = 400 * time.Millisecond
)

// Beat is the nanoseconds between waves that a cluster's cores can afford. It is given where it is less than the Pace.
type Beat int64

// GatherPlan says where the points of scattered writes are to meet. It is a hint: any node gathers any span.
type GatherPlan struct {
	// Spans ascend, and each ends where the next starts.
	Spans []GatherSpan
	// Ranges is how many the cluster has, and Pace the longest that a wave should wait for writes.
	Ranges int
	Pace   time.Duration
	// Crews, if there are any, share the spans evenly and in order. Each has the addresses of the couriers through which its gatherers should be called.
	Crews [][]string
	Youth format.Field[format.V6, Youth]
	Beat  format.Field[format.V6, Beat]
	// Era is the newest that the node has seen. It spares a sender the offer that would only learn one.
	Era format.Field[format.V7, EraStamp]
}

// Youth is what a cluster with few ranges asks of large writes.
type Youth struct {
	// Nodes, unless zero, asks each to send a presplit.Sample for so many first.
	Nodes int
	// Presplitting asks them to wait.
	Presplitting bool
}

// Presplitting says why they wait.
const Presplitting = "the new cluster is cutting and placing its ranges, which takes some seconds"

// Sampling takes its place in the answer to a sample, while the range has use for more.
const Sampling = Presplitting + ", once it has sampled more writes"

// GatherSpan is some neighbouring ranges, with the addresses of the nodes to try, in order.
type GatherSpan struct {
	Start     keys.Key
	Gatherers []string
}

// EraStamp is an era: a whereabouts.Stamp of the first range, or zero.
type EraStamp uint64

// GatherRequest is for a relay if it has an Era. It then offers readings as adds, or directory entries, or with no Batch asks for a permit.
//
// Otherwise it is of version 6. It asks for a ticket if it has no Batch, or offers readings with a ticket, or with none directory entries, or readings that are Doubted.
type GatherRequest struct {
	// Span and Pace are from the plan. Sender is the write's own writer.
	Span   keys.Span
	Pace   time.Duration
	Sender uint64

	// The sender still wanted the points saved after it got the Ticket. It is good for one offer.
	Ticket receipts.Ticket
	// Early says that the ticket was a Spare, which may be older than the write.
	Early bool
	Batch []byte
	// Doubted is the ticket under which a gatherer that has failed was offered the Batch. It is recalled, and the unsaved points are to come Again.
	Doubted receipts.Ticket
	// IDs and Notify are those of the WriteResults that asked for the entries. An entry comes back Alone if under them its meter may have another.
	IDs    declared.IDs
	Notify bool
	// Beat is from the plan.
	Beat format.Field[format.V6, Beat]
	// Era is the one that the sender knew when it first offered the readings. For entries and permits it is only set.
	Era format.Field[format.V7, EraStamp]
}

// GatherReply answers either. With a Fault nothing was saved, and Overtaken means that the ticket is too old.
// Unavailable asks for another gatherer, and Moved for another courier. One with no Fault is a permit, if that was asked for.
type GatherReply struct {
	Fault Fault
	// Ticket is the one that was asked for, or the one for the points that are to come Again.
	Ticket receipts.Ticket
	// Spare is for the sender's next write, which then need not ask. A gatherer that is short of room gives none.
	// If there is a courier, that keeps it, and may answer a request for a ticket with only a Spare.
	Spare receipts.Ticket
	// Unsaved ascend. All other points are saved.
	Unsaved []Stretch
	// Horizon is a time that all Expired points lie before.
	Horizon int64
	// Strained means that the span's waves, or the courier's calls to its gatherer, are slow for load.
	Strained bool
	// Gone means that all is Doubted because the gatherer has stopped answering.
	Gone bool
	// Reaches means that the ranges of all Doubted points have answered the gatherer, which can therefore recall them.
	Reaches bool
	// Era is the newest that a relay knows.
	Era format.Field[format.V7, EraStamp]
	// Listed is the greatest fence of the directory that a relay's Saved entries have met.
	Listed format.Field[format.V7, EraStamp]
}

// Outcome names the worst that has become of an offer's points.
func (r *GatherReply) Outcome() string {
	if r.Fault.Code != OK {
		return "refused"
	}
	worst := Saved
	for _, stretch := range r.Unsaved {
		if stretch.Fate == Stale { // which is as bad
			stretch.Fate = Again
		}
		worst = max(worst, stretch.Fate)
	}
	return [...]string{Saved: "saved", Expired: "saved", Again: "again", Alone: "alone", Doubted: "doubted"}[worst]
}

// Fates yields the position and the fate of each of an offer's points.
func (r *GatherReply) Fates(points int) iter.Seq2[int, Fate] {
	return func(yield func(int, Fate) bool) {
		for i, unsaved := 0, r.Unsaved; i < points; i++ {
			for len(unsaved) > 0 && int(unsaved[0].To) <= i {
				unsaved = unsaved[1:]
			}
			fate := Saved
			if len(unsaved) > 0 && int(unsaved[0].From) <= i {
				fate = unsaved[0].Fate
			}
			if !yield(i, fate) {
				return
			}
		}
	}
}

// Stretch is the points of an offer from position From up to To.
type Stretch struct {
	From, To uint32
	Fate     Fate
}

// Fate is what a gatherer made of a point. Any but Saved and Doubted promises that no attempt of this offer has saved a reading, or will.
type Fate uint8

// The fates.
const (
	Saved Fate = iota
	// Expired: it is older than the retention.
	Expired
	// Again: it is not saved, and its sender must show that it is still there. A relay says so when its time is up, and may yet save an entry.
	Again
	// Alone: it is not saved, and its sender must take it to its range.
	Alone
	// Doubted: the gatherer may have saved it, or may yet. Its sender must recall the ticket, or if there is none only ever add it.
	Doubted
	// Stale: its range is fenced against the offer's era. Its sender may offer it again with a newer one. Since version 7.
	Stale
)
