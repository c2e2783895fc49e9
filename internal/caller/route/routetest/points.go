package routetest

import (
	"fmt"
	"math"
	"slices"
	"sort"
	"strings"

	"meterline/internal/base/format"
	"meterline/internal/cluster/changes"
	"meterline/internal/cluster/turns"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/batch"
	"meterline/internal/points/block"
	"meterline/internal/points/chunk"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

type series struct {
	key    string
	times  []int64
	values []float64
}

func (c *Cluster) find(key string) (int, bool) {
	return slices.BinarySearchFunc(c.series, key, func(s *series, key string) int { return strings.Compare(s.key, key) })
}

func (c *Cluster) put(key string, times []int64, values []float64) {
	at, found := c.find(key)
	if !found {
		c.series = slices.Insert(c.series, at, &series{key: key})
	}
	if len(times) > 0 {
		c.record.Written = append(c.record.Written, changes.Box{First: key, Last: key, Oldest: slices.Min(times), Newest: slices.Max(times), Index: c.lastChange() + 1})
	}
	s := c.series[at]
	for i, time := range times {
		if j, found := slices.BinarySearch(s.times, time); found {
			s.values[j] = values[i]
		} else {
			s.times, s.values = slices.Insert(s.times, j, time), slices.Insert(s.values, j, values[i])
		}
	}
}

// Load stores points and their directory entry without a client.
func (c *Cluster) Load(name keys.Series, times []int64, values []float64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.put(string(keys.AppendDirectoryEntry(nil, name.Key())), []int64{0}, []float64{0})
	c.put(name.Key(), times, values)
}

// LoadKey stores points under any key, such as a setting's.
func (c *Cluster) LoadKey(series string, times []int64, values []float64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.put(series, times, values)
}

// Send is Load, as a write that has been settled leaves it: a point that names a feeder replaces its copy with none, and one that names none makes no copy.
func (c *Cluster) Send(name keys.Series, time int64, value float64) {
	c.Load(name, []int64{time}, []float64{value})
	c.mu.Lock()
	defer c.mu.Unlock()
	holding := func(feeder string) (*series, int) {
		if at, found := c.find(keys.Series{Feeder: feeder, Meter: name.Meter, Channel: name.Channel}.Key()); found {
			if i, found := slices.BinarySearch(c.series[at].times, time); found {
				return c.series[at], i
			}
		}
		return nil, 0
	}
	unnamed, i := holding("")
	if unnamed != nil && slices.ContainsFunc(c.namedFeeders(name.Meter), func(feeder string) bool { s, _ := holding(feeder); return s != nil }) {
		unnamed.times, unnamed.values = slices.Delete(unnamed.times, i, i+1), slices.Delete(unnamed.values, i, i+1)
		c.noteRemoved(Row{Series: keys.Series{Meter: name.Meter, Channel: name.Channel}, Time: time})
	}
}

func (c *Cluster) namedFeeders(meter string) (feeders []string) {
	entries := keys.Directory(meter)
	for at, _ := c.find(entries.Start.Series); at < len(c.series) && c.series[at].key < entries.End.Series; at++ {
		if _, id, _, _ := keys.Cut(c.series[at].key); len(keys.AppendIDText(nil, id)) > 0 {
			feeders = append(feeders, string(keys.AppendIDText(nil, id)))
		}
	}
	return feeders
}

// Delete removes a span that lies in one range. As a real one, it turns back the writes that were sent without knowing of it.
func (c *Cluster) Delete(span keys.Span) {
	c.Remove(func(row Row) bool { return span.Contains(keys.Key{Series: row.Key(), Time: row.Time}) })
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.shards[c.holder(span.Start)]
	s.index++
	s.deleted = s.index
}

// Remove deletes points without a client.
func (c *Cluster) Remove(gone func(Row) bool) {
	for _, row := range c.Rows() {
		if gone(row) {
			c.mu.Lock()
			at, _ := c.find(row.Key())
			s := c.series[at]
			i, _ := slices.BinarySearch(s.times, row.Time)
			s.times, s.values = slices.Delete(s.times, i, i+1), slices.Delete(s.values, i, i+1)
			c.noteRemoved(row)
			c.mu.Unlock()
		}
	}
}

// Saves returns how many times a write has saved a point with this value.
func (c *Cluster) Saves(value float64) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.saves[math.Float64bits(value)]
}

// Row is one point.
type Row struct {
	keys.Series
	Time  int64
	Value float64
}

// Rows returns every point in key order.
func (c *Cluster) Rows() []Row {
	c.mu.Lock()
	defer c.mu.Unlock()
	var rows []Row
	for _, s := range c.series {
		if s.key[0] == keys.SpacePoints {
			name, _ := keys.ParseSeries(s.key)
			for i, time := range s.times {
				rows = append(rows, Row{name, time, s.values[i]})
			}
		}
	}
	return rows
}

func (c *Cluster) write(addr string, request *protocol.WriteRequest) *protocol.WriteReply {
	reply := new(protocol.WriteReply)
	for _, piece := range request.Pieces {
		result := c.writePiece(addr, request, piece)
		if c.Relays && request.Relay && result.Fault.Code == protocol.NotLeader {
			if leader, ok := result.Fault.Routes[0].Seat(result.Fault.Routes[0].Leader); ok {
				result = c.writePiece(leader.Node.Addr, request, piece)
				result.Relayed = true
			}
		}
		reply.Results = append(reply.Results, result)
	}
	return reply
}

func (c *Cluster) writePiece(addr string, request *protocol.WriteRequest, piece protocol.WritePiece) protocol.WriteResult {
	points := batch.Batch(piece.Batch)
	if err := points.Validate(); !piece.Asks && (err != nil || len(points) > protocol.MaxPieceBytes) {
		c.faults = append(c.faults, fmt.Sprintf("a piece of %d bytes: %v", len(points), err))
		return protocol.WriteResult{Fault: protocol.Fault{Code: protocol.Invalid}}
	}
	s, seat, moved := c.serving(addr, piece.Range)
	if s == nil {
		return protocol.WriteResult{Fault: moved}
	}
	sequence, remembered := s.sequences[request.Writer]
	switch {
	case seat.ID != s.route.Leader:
		return protocol.WriteResult{Fault: s.fault(protocol.NotLeader)}
	case piece.End.Less(s.route.Span.End):
		return protocol.WriteResult{Fault: s.fault(protocol.Unavailable)}
	case piece.Asks:
		result := protocol.WriteResult{Fault: protocol.Fault{Code: protocol.Forgotten}, Index: whereabouts.Stamp(s.index), IDs: c.IDs}
		format.Put(&result.Rule, turns.Rule{IDs: c.IDs, Everywhere: true})
		return result
	// Repeats are looked for before bounds, which is the harder order for a client.
	case remembered && request.Sequence <= sequence:
		return protocol.WriteResult{Index: whereabouts.Stamp(s.index)}
	case !points.Within(s.route.Span):
		return protocol.WriteResult{Fault: s.fault(protocol.Moved)}
	case !remembered && piece.Since.Index() < s.evicted:
		return protocol.WriteResult{Fault: protocol.Fault{Code: protocol.Forgotten}, Index: whereabouts.Stamp(s.index)}
	}
	if !piece.Kind.Stores() {
		return protocol.WriteResult{Index: whereabouts.Stamp(s.index)} // the model's ranges never vouch
	}
	if piece.Since.Index() < s.deleted {
		return protocol.WriteResult{Fault: protocol.Fault{Code: protocol.Outdated}, Index: whereabouts.Stamp(s.deleted)}
	}
	if missing := c.unregistered(points); len(missing) > 0 && piece.Registered == 0 {
		return protocol.WriteResult{Fault: protocol.Fault{Code: protocol.Unregistered}, Index: whereabouts.Stamp(s.index), Unregistered: missing}
	} else if len(missing) > 0 {
		first, _ := points.Bounds()
		c.faults = append(c.faults, fmt.Sprintf("a piece from %s vouched for entries that are not in the directory", first))
	}
	s.index++
	s.sequences[request.Writer] = request.Sequence
	for reader := points.Reader(); reader.Next(); {
		times, values := reader.Points()
		c.put(string(reader.Series()), times, values)
		for _, value := range values {
			c.saves[math.Float64bits(value)]++
		}
	}
	return protocol.WriteResult{Index: whereabouts.Stamp(s.index)}
}

func (c *Cluster) unregistered(points batch.Batch) (positions []uint32) {
	reader := points.Reader()
	for i := uint32(0); reader.Next(); i++ {
		if key := reader.Series(); key[0] == keys.SpacePoints {
			if _, found := c.find(string(keys.AppendDirectoryEntry(nil, key))); !found {
				positions = append(positions, i)
			}
		}
	}
	return positions
}

// scan sends whole blocks, which stick out of the window and the span as stored ones do.
func (c *Cluster) scan(addr string, request *protocol.ScanRequest) (frames [][]byte) {
	selection := request.Selection
	s, seat, fault := c.serving(addr, request.Range)
	if s != nil && (!seat.Keeper || !s.route.Span.Contains(selection.Span.Start)) {
		fault = s.fault(protocol.Moved)
	}
	if fault.Code != protocol.OK {
		return [][]byte{Encode(&protocol.ScanFrame{Last: true, Fault: fault})}
	}
	selection.Span = selection.Span.Intersect(s.route.Span)
	start, mark := selection.Span.Start, protocol.Bookmark{Era: protocol.Era{Deletion: c.lastRemoval()}}
	var moved whereabouts.Stamp
	for i, row := range c.removed {
		if from, to := selection.Window([]byte(row.Key())); row.Feeder == "" && from <= row.Time && row.Time < to && len(c.namedFeeders(row.Meter)) > 0 {
			moved = whereabouts.Stamp(i + 1)
		}
	}
	later := keys.Selection{Span: selection.Span, From: request.AheadOf, To: keys.MaxTime, Channels: selection.Channels}
	ahead := request.AheadOf != 0 && slices.ContainsFunc(c.series, func(s *series) bool {
		from, to := later.Window([]byte(s.key))
		return slices.ContainsFunc(s.times, func(at int64) bool { return from <= at && at < to })
	})
	var body []byte
	at, _ := c.find(start.Series)
	for ; at < len(c.series) && c.series[at].key <= selection.Span.End.Series; at++ {
		each := c.series[at]
		from, to := selection.Window([]byte(each.key))
		name := []byte(each.key)
		for i := 0; i < len(each.times) && from < to; i += c.BlockPoints {
			end := min(i+c.BlockPoints, len(each.times))
			if each.times[end-1] < from || each.times[i] >= to {
				continue
			}
			if len(body) >= c.FrameBytes {
				bound := keys.Key{Series: each.key, Time: max(each.times[i], from)}
				frames = append(frames, append(Encode(&protocol.ScanFrame{Covered: keys.Span{Start: start, End: bound}, At: mark, Moved: moved, IDs: c.idsAt(start), Ahead: ahead}), body...))
				start, body, name = bound, nil, []byte(each.key)
			}
			body, name = block.Append(chunk.AppendHeader(body, name), each.times[i:end], each.values[i:end]), nil
		}
	}
	last := protocol.ScanFrame{Covered: keys.Span{Start: start, End: selection.Span.End}, Last: true, At: mark, Moved: moved, IDs: c.idsAt(start), Ahead: ahead}
	if selection.Span.End != request.Selection.Span.End {
		last.Route = &s.route
	}
	return append(frames, append(Encode(&last), body...))
}

// changes answers from one record for all ranges.
func (c *Cluster) changes(addr string, request *protocol.ScanRequest) [][]byte {
	frames := c.scan(addr, request)
	var head protocol.ScanFrame
	if _, _ = head.UnmarshalMsg(frames[len(frames)-1]); head.Fault.Code != protocol.OK {
		return frames
	}
	later := func(index uint64) bool { return index > request.ChangesSince }
	written, removed := c.record.Written, c.record.Removed
	since := changes.Record{
		Written: written[sort.Search(len(written), func(i int) bool { return later(written[i].Index) }):],
		Removed: removed[sort.Search(len(removed), func(i int) bool { return later(removed[i].Index) }):],
	}
	report := changes.Report{Index: c.lastChange(), Record: *since.Part(request.Selection.Span, request.ChangesSince)}
	head.Covered.Start = request.Selection.Span.Start
	return [][]byte{append(Encode(&head), Encode(&report)...)}
}

// lastChange is one before any, since a range's first entry is none.
func (c *Cluster) lastChange() uint64 {
	return uint64(1 + len(c.record.Written) + len(c.record.Removed))
}

func (c *Cluster) lastRemoval() uint64 {
	if len(c.removed) == 0 {
		return 0
	}
	return c.record.Removed[len(c.removed)-1].Index
}

func (c *Cluster) noteRemoved(row Row) {
	selection := keys.Selection{Span: row.Span(), From: row.Time, To: row.Time + 1}
	c.removed, c.record.Removed = append(c.removed, row), append(c.record.Removed, changes.Removal{Selection: selection, Index: c.lastChange() + 1})
}

func (c *Cluster) idsAt(key keys.Key) declared.IDs {
	if c.IDsAt == nil {
		return c.IDs
	}
	return c.IDsAt(key)
}
