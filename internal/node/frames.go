package node

import (
	"errors"

	"meterline/internal/cluster"
	"meterline/internal/digest"
	"meterline/internal/keys"
	"meterline/internal/protocol"
	"meterline/internal/replica"
	"meterline/internal/store"
)

// Frames is the reply to a scan or a copy. It is for one goroutine, which need not be the loop.
type Frames struct {
	node    *Node
	scan    *store.Scan
	digest  *digest.Builder
	fault   protocol.Fault
	route   *cluster.Route
	counter *replica.ReadCounter
	brief   bool
	work    replica.ScanWork
	header  []byte
	parts   [][]byte
}

// OpenScan starts the reply to a scan whose read check has ended.
func (n *Node) OpenScan(request *protocol.ScanRequest, grant *replica.ReadGrant) *Frames {
	f := &Frames{node: n, fault: grant.Fault, counter: grant.Counter}
	if f.fault.Code != protocol.OK {
		return f
	}
	// After a restart, a store can be wider than its range for a moment.
	selection := request.Selection
	selection.Span = selection.Span.Intersect(grant.Route.Span)
	f.work.Wide = !keys.OneMeter(selection.Span)
	if request.Digest != nil {
		if err := request.Digest.Check(); err != nil {
			f.fault = n.fault(protocol.Invalid, "cannot make that digest: "+err.Error())
			return f
		}
		f.digest = digest.NewBuilder(request.Digest, selection)
	}
	var err error
	if f.scan, err = grant.Store.Scan(selection); err != nil {
		f.fail(err)
	} else if f.scan.Span().End != request.Selection.Span.End || request.Generation < grant.Route.Generation() {
		f.route = &grant.Route
	}
	return f
}

// OpenCopy starts the reply to another keeper's request for history.
func (n *Node) OpenCopy(request *protocol.CopyRequest) *Frames {
	f := &Frames{node: n}
	var err error
	if f.scan, err = n.Stores.ScanForCopy(request.Span, request.Since, request.Through); err != nil {
		f.fail(err)
	}
	return f
}

func (f *Frames) fail(err error) {
	switch {
	case errors.Is(err, store.ErrNotCovered):
		f.fault = f.node.fault(protocol.Moved, "no longer holds those keys")
	case errors.Is(err, store.ErrHole):
		f.fault = f.node.fault(protocol.Unavailable, "is still copying that history")
	default:
		f.node.logger.Error("a scan failed", "error", err)
		f.fault = f.node.fault(protocol.Unavailable, "cannot read its files: "+err.Error())
	}
}

// Next returns the parts of the next frame, which are valid until the next call.
func (f *Frames) Next() (parts [][]byte, last bool) {
	var piece store.Piece
	if f.fault.Code == protocol.OK {
		var err error
		if piece, err = f.nextPiece(); err != nil {
			piece = store.Piece{}
			f.fail(err)
		}
	}
	frame := protocol.ScanFrame{Covered: piece.Covered, Last: piece.Last || f.brief || f.fault.Code != protocol.OK, Fault: f.fault}
	if piece.Last {
		frame.Route = f.route
	}
	f.work.Points, f.work.Runs = f.work.Points+piece.Points, f.work.Runs+piece.Runs
	f.header, _ = frame.MarshalMsg(f.header[:0]) // cannot fail: all fields are plain
	f.parts = append(append(f.parts[:0], f.header), piece.Parts...)
	return f.parts, frame.Last
}

// briefBytes is the size at which a brief reply ends. A meter's day is about a sixth of it.
const briefBytes = 64 << 10

// Brief returns the whole reply to a brief scan: one small frame, which may cover only the first keys.
func (f *Frames) Brief() (parts [][]byte) {
	if f.brief = true; f.scan != nil {
		f.scan.LimitPieces(briefBytes)
	}
	parts, _ = f.Next()
	return parts
}

func (f *Frames) nextPiece() (store.Piece, error) {
	if f.digest != nil {
		return f.scan.NextDigest(f.digest)
	}
	return f.scan.Next()
}

// Points returns how many points the frames so far have held.
func (f *Frames) Points() int { return f.work.Points }

// Close releases the files that the scan has pinned.
func (f *Frames) Close() {
	if f.scan != nil {
		f.scan.Close()
	}
	if f.digest != nil {
		f.digest.Close()
		f.digest = nil
	}
	if f.counter != nil {
		f.counter.Add(f.work)
	}
}
