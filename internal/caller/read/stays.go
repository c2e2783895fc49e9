package read

import (
	"slices"

	"meterline/internal/caller/scan"
	"meterline/internal/points/block"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/lanes"
	"meterline/internal/points/run"
	"meterline/internal/points/timeline"
)

// maxStayPoints bounds those of one meter, which are unpacked together to be judged.
const maxStayPoints = 1 << 18

// stayBlock is a block of a moved meter that has been fetched for its read.
type stayBlock struct {
	scan.Clipped
	// whole is as in lanes.Kept.
	whole timeline.Period
}

func (b *stayBlock) channel() string {
	_, _, channel, _ := keys.Cut(b.Series)
	return string(channel)
}

// scanStays begins a round for the meters that wait for points. Loads are read to the horizon if far is set.
func (s *sharing) scanStays(far bool) {
	q := s.query
	if q.digest.Kind != digest.Totals {
		return
	}
	spec := &digest.Spec{Kind: digest.Stays, Window: q.digest.Window, Increase: q.digest.Increase}
	switch s.times, s.far = q.selection, far; {
	case spec.Increase:
	case far:
		since := q.selection.From
		for _, each := range s.queue[:s.batch] {
			if reach, known := q.far.Reach[each.meter]; known {
				since = min(since, reach.From)
			}
		}
		spec.Window.From = q.digest.Flanks(since).From
		s.times.From, s.times.To = q.farTimes("").From, q.farTimes("").To
	default:
		_, s.times.To = q.digest.LookOut()
	}
	if s.stays = s.scanOf(true, s.times, spec.WithBoundsOf(q.digest)); s.stays != nil {
		q.reached = q.reached.With(timeline.Period{From: s.times.From, To: s.times.To})
	}
}

func (s *sharing) takeStays(c *cursor) scan.Progress {
	state := c.scan.Next()
	if state != scan.Ready {
		return state
	}
	series := slices.Clone(c.scan.Records.Series())
	rest, whole := c.scan.Records.Stays()
	from, to := c.scan.Frame().Selection.Window(series)
	c.name(series)
	for rest = slices.Clone(rest); len(rest) > 0; {
		stay := stayBlock{scan.Clipped{Series: series, From: max(from, whole.From), To: min(to, whole.To)}, whole}
		stay.Block, rest, _ = block.Cut(rest) // checked with its frame
		s.bytes += len(stay.Block) + stay.Block.Count()
		s.eachCursor(keys.Series{Feeder: c.Feeder, Meter: c.Meter}, func(own *cursor) { own.blocks = append(own.blocks, stay) })
	}
	return state
}

// suffice reports whether a meter's stays give the figures that all its readings would.
func (s *sharing) suffice(each *share) bool {
	q, m, points, trimmed := s.query, each.read, 0, false
	var channels []string
	for _, c := range m.cursors {
		for i := range c.blocks {
			trimmed = trimmed || c.blocks[i].whole != timeline.Period{From: keys.MinTime, To: keys.MaxTime}
			if points += c.blocks[i].Block.Count(); i == 0 || &c.blocks[i].Series[0] != &c.blocks[i-1].Series[0] {
				channels = append(channels, c.blocks[i].channel())
			}
		}
	}
	_, reaches := q.far.Reach[m.meter]
	if points > maxStayPoints || !s.far && (reaches || len(q.farChannels[m.meter]) > 0) {
		return false
	}
	if q.digest.Increase && !trimmed && !s.looksUp {
		return true
	}
	slices.Sort(channels)
	s.judge.Spec = q.digest
	return !slices.ContainsFunc(slices.Compact(channels), func(channel string) bool { return !s.channelSuffices(each, channel) })
}

func (s *sharing) channelSuffices(each *share, channel string) bool {
	q, m := s.query, each.read
	switch {
	case !s.unpack(m, channel):
		return false
	case s.looksUp && s.judge.HasCopies(s.kept):
		return false // its own scans would tell whether one has been corrected since the other was read
	case !q.digest.Increase:
		return s.far || s.judge.OfLoads(s.kept, s.times.To)
	}
	core, suffice := s.judge.OfRegister(s.kept)
	for i, lane := range s.kept {
		times := core
		if lane.Unasked && !q.digest.HasUniqueIDs() {
			times = lane.Whole
		}
		suffice = suffice && each.sighting.liesWithin(track{lane.Feeder, channel}, times)
		for k, blocks := 0, m.cursors[i].blocks; k < len(blocks); k++ {
			if b := &blocks[k]; b.channel() == channel {
				b.From, b.To = max(b.From, times.From), min(b.To, times.To)
			}
		}
	}
	return suffice && (each.sighting == nil || q.digest.HasUniqueIDs() || s.servesLaterReads(*m.only))
}

// servesLaterReads reports whether the kept readings suffice for the meter's later feeders too, which will have no others.
func (s *sharing) servesLaterReads(own string) bool {
	return !slices.ContainsFunc(s.kept, func(later lanes.Kept) bool {
		if keys.CompareIDs(later.Feeder, own) <= 0 || !s.query.admits(keys.Meter(later.Feeder, later.Meter)) {
			return false
		}
		for i := range s.kept {
			s.kept[i].Unasked = s.kept[i].Feeder != later.Feeder
		}
		_, suffice := s.judge.OfRegister(s.kept)
		return !suffice
	})
}

// unpack puts a channel's readings in kept, with a lane for each of the meter's feeders.
func (s *sharing) unpack(m *meterRead, channel string) (sound bool) {
	s.kept = slices.Grow(s.kept[:0], len(m.cursors))[:len(m.cursors)]
	for i, c := range m.cursors {
		lane := &s.kept[i]
		lane.Reset()
		*lane = lanes.Kept{
			Series: keys.Series{Feeder: m.feeders[i], Meter: m.meter, Channel: channel}, Points: lane.Points,
			Whole: timeline.Period{From: keys.MinTime, To: keys.MaxTime}, Unasked: slices.Contains(m.others, m.feeders[i]),
		}
		for k := range c.blocks {
			b, had := &c.blocks[k], len(lane.Times)
			if b.channel() != channel {
				continue
			}
			if lane.Append(&run.Run{Block: b.Block}) != nil {
				return false
			}
			fresh := lane.Cut(had, len(lane.Times))
			fresh = fresh.Between(b.From, b.To)
			s.mask.Begin(s.query.digest, b.Series)
			lane.Times, lane.Values = append(lane.Times[:had], fresh.Times...), append(lane.Values[:had], s.mask.Values(fresh.Values)...)
			lane.Whole = timeline.Period{From: max(lane.Whole.From, b.whole.From), To: min(lane.Whole.To, b.whole.To)}
		}
	}
	return true
}
