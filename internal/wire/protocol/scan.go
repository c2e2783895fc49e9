package protocol

import (
	"errors"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/declared"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple ScanRequest CopyRequest Hole Shape ScanFrame Expiry
//msgp:replace whereabouts.Stamp with:uint64
//msgp:replace declared.IDs with:uint8
//msgp:limit arrays:65536

// A reply ends with the frame that takes it past the size asked for, and the caller asks again for any keys that are left.
const (
	// SmallReplyBytes is the most for a scan of class flow.Small. A meter's day is about a fifth of it.
	SmallReplyBytes = 56 << 10
	MaxReplyBytes   = 1 << 20
)

// ScanRequest asks a keeper for the selected points of one range. The range must
// hold Selection.Span.Start; the reply stops where the range ends, if not before.
type ScanRequest struct {
	Range cluster.RangeID
	// Generation is that of the sender's route.
	Generation uint64
	Selection  keys.Selection
	// Digest, if set, asks for frames that hold a digest of exactly their Covered keys, and no chunk.
	Digest *digest.Spec
	// Bytes bounds the reply. Zero is MaxReplyBytes.
	Bytes uint32
	// Whereabouts asks a scan of one meter for its other feeders.
	Whereabouts bool
	// Popular is ignored. It only keeps its place for the programs of 0.6.0.
	Popular bool
	View    View
	// Elsewhere lets a keeper answer Behind, since the sender has others to ask.
	Elsewhere bool
	// Unchecked lets a scan of the directory skip its read check. Its answer is then good only as a guess.
	Unchecked bool
	// ChangesSince, unless zero, asks for one frame that holds a changes.Report of the entries after that index, and no chunk.
	// For one meter AsStored, the keeper may give the very points of the selection that were deleted and written.
	ChangesSince uint64
	// AheadOf, unless zero, asks whether the selected series have readings from that time on.
	AheadOf int64
	// PassesSurvey lets a scan go on during a survey, if it has no point that the survey could drop.
	PassesSurvey format.Field[format.V5, Flag]
	// Pins, from a PinReply of this node, has the scan read those, with no read check.
	Pins format.Field[format.V6, PinID]
	// Flanks lets a scan of blocks leave out those that are not needed.
	Flanks format.Field[format.V6, digest.Flanks]
}

// View says which unfinished writes a scan must wait for. A keeper answers Unavailable meanwhile.
type View uint8

// The views.
const (
	// Settled waits for the survey of the empty feeder, and for debts, so that no later query finds what this one saw replaced.
	Settled View = iota
	// Listed waits only for the survey. It is for names.
	Listed
	// AsStored waits for nothing. It is for those who write or settle.
	AsStored
)

// CheckLookUp refuses a request that would show a writer more than the feeders of the meters that it names.
func (r *ScanRequest) CheckLookUp() error {
	if r.Digest == nil || r.Digest.Kind != digest.Entries || r.Whereabouts || r.ChangesSince != 0 {
		return errors.New("a look-up can only ask for directory entries")
	}
	return nil
}

// CopyRequest asks a present or former keeper for history, without a read
// check: every point in Span written after log index Since, at a value no
// older than index Through.
type CopyRequest struct {
	// The fields are those of store.Need.
	Hole             Hole
	Retired, Applied uint64
	Forks            cluster.Forks
	Passed           uint64
	Partly, Salvage  bool
	Scraps           uint64
}

// Hole is the writes with a log index in (Since, Through] to Span, at the times From <= t < To.
type Hole struct {
	Span           keys.Span
	Since, Through uint64
	From, To       int64
}

// Shape is store.Shape.
type Shape struct{ SliceWidth, Bytes int64 }

// ScanFrame heads each frame of a reply; a chunk (package chunk) fills the rest
// of the frame. Blocks are sent as stored, so they may hold points outside
// Covered or the selection, which the reader must drop.
type ScanFrame struct {
	// Covered is the keys that this frame answers for in full. It begins where
	// the frame before ended, or at the start of the request.
	Covered keys.Span
	// Last ends the reply. If Fault is set, the frame covers nothing.
	Last  bool
	Fault Fault
	// Route is set on the last frame if the range ended before the request did,
	// or the sender's route is old.
	Route *cluster.Route
	// Lost is set if Covered has keys that may lack acknowledged points, after an accepted loss.
	Lost *keys.Span
	// Unfilled is set if Covered has keys that a restore has yet to write, between its two times.
	Unfilled *keys.Selection
	// At is how current the frames of a scan are.
	At Bookmark
	// Epoch tells that loss from the range's others.
	Epoch uint64
	// Vouched, on a first frame, says that the meter has no points but under this feeder and Others.
	Vouched bool
	Others  []string
	// Moved is the latest entry that moved or amended a reading which the selection may have. See turns.Row.
	Moved whereabouts.Stamp
	// IDs is the range's rule, Debts has the indexes of all that it owes, and Oldest is the earliest time that it keeps. Only a scan AsStored gets the last two.
	IDs    declared.IDs
	Debts  []uint64
	Oldest int64
	// Part, in a copy, is what the reply answers for.
	Part *Hole
	// Ahead answers ScanRequest.AheadOf, for all of the range's keys that were asked for.
	Ahead bool
	// Disputed is set if Covered has keys of turns.Disputes.
	Disputed format.Field[format.V5, keys.Span]
	// Expiry is set for the digests that find exchanges, if the range has ever had a retention.
	Expiry format.Field[format.V5, Expiry]
	// Shape is that of Part.
	Shape format.Field[format.V6, Shape]
}

// Expiry is how far a range has come with a version of the retention. Oldest is the earliest time that it keeps.
type Expiry struct{ Version, Oldest int64 }
