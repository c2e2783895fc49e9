package protocol

import (
	"meterline/internal/cluster"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/keys"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple Era Bookmark FollowRequest FollowAsk FollowReply FollowResult
//msgp:limit arrays:4194304

// MaxFollowAsks bounds a FollowRequest.
const MaxFollowAsks = 1024

// Era is a stretch of a range's log in which only writes change its points. Every keeper
// gives it the same name, and a split does not end it.
type Era struct {
	// Epoch is the descriptor's, Branch the id of the lineage's last, and Deletion the index of the latest.
	Epoch, Branch, Deletion uint64
}

// Bookmark says how current some points are: they show every write through Index, and perhaps some later ones.
type Bookmark struct {
	Era   Era
	Index uint64
}

// FollowRequest asks for what has been written since a client took its copies. Each ask gets a read check.
type FollowRequest struct {
	Asks []FollowAsk `msg:",limit=1024"`
	// Crowded says that the sender has too many queries to send each at once, so the node may gather checks too, and ask for a pause.
	Crowded bool
}

// FollowAsk is for the points in Span, which the range must cover, at times from From on.
type FollowAsk struct {
	Range cluster.RangeID
	// Generation is that of the sender's route.
	Generation uint64
	Span       keys.Span
	From       int64
	Since      Bookmark
	// Record is the version of the range's record that the sender has.
	Record whereabouts.Stamp
	// LookUp asks for a short scan of Span in place of all that. It is for a meter's directory entries.
	LookUp bool
}

// Selection returns the points or entries that it is for.
func (a *FollowAsk) Selection() keys.Selection {
	if a.LookUp {
		return keys.All(a.Span)
	}
	return keys.Selection{Span: a.Span, From: a.From, To: keys.MaxTime}
}

// FollowReply has a result for each ask.
type FollowReply struct {
	Results []FollowResult `msg:",limit=1024"`
}

// FollowResult brings a copy up to date, unless Fault or Stale is set.
type FollowResult struct {
	// Fault has the range's route even with the code OK, if the sender's is old.
	Fault Fault
	// Stale means that the keeper cannot tell what has changed, so the copy must be fetched again.
	Stale bool
	// Points is empty, or a batch with the last value of each key written after Since and through Index.
	// For a look-up it is the first frame of the scan.
	Index  uint64
	Points []byte
	// Vouches says that the range's record goes with the points. Record is its part for the span, unless the sender has that.
	Vouches bool
	Record  *whereabouts.Record
}
