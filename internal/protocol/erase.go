package protocol

import (
	"time"

	"meterline/internal/cluster"
	"meterline/internal/keys"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple Custody
//msgp:limit arrays:65536

// Limits on an EraseRequest. Every scan of the range passes over its spans until the files are rewritten.
const (
	MaxEraseSpans    = 256
	MaxEraseChannels = 16
)

// EraseRequest is a range's part of a delete, a change of retention or a restore's mark. It goes to the leader,
// and is Moved unless the range holds all of Spans.
type EraseRequest struct {
	// Note says what is asked in words, for the admin log.
	Note  string
	Range cluster.RangeID
	// Since is a committed index of the range. A delete is Outdated if there has been another since.
	Since uint64
	Spans []keys.Span
	// From, To and Channels narrow a delete, as they do a keys.Selection.
	From, To int64
	Channels []string
	// Retention is set for MethodRetain.
	Retention *Retention
	// Mark is set for MethodMark, which removes nothing.
	Mark *RestoreMark
}

// Method returns the call that carries the request.
func (r *EraseRequest) Method() Method {
	switch {
	case r.Retention != nil:
		return MethodRetain
	case r.Mark != nil:
		return MethodMark
	}
	return MethodDelete
}

// RestoreMark has the answers for some keys marked as partial, or no longer if they are Restored.
type RestoreMark struct {
	Restored bool
}

// Retention is one version of the cluster's setting. A zero Period keeps everything.
type Retention struct {
	Version int64
	Period  time.Duration
}

// PurgeReply says how far a node is with taking deleted points off its disk.
type PurgeReply struct {
	Custody []Custody
	// Remnants names, in words, what else may hold such points: bytes that no range uses any more.
	Remnants []string
}

// Custody is a log or a store that has, or has had, the points of Span.
type Custody struct {
	Span  keys.Span
	Store bool
	// Deleted is the index of the latest delete that it knows of. It holds nothing that was deleted up to index Clean.
	Deleted, Clean uint64
}
