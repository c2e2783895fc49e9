package admin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"meterline/internal/caller/route"
	"meterline/internal/cluster"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

const (
	// MaxSurvey bounds the ranges in one survey.
	MaxSurvey = 256
	// surveyPatience is how long a seat has to answer before the next is asked.
	surveyPatience = time.Second
	// maxInspections bounds the seats asked about one range, which may be moving.
	maxInspections = 2 * cluster.Voters
	// maxTries bounds the reports fetched for a range that keeps splitting, or whose seats are behind.
	maxTries = 4
	// surveyAhead is how many ranges are inspected at once on each side.
	surveyAhead = 3
)

// SurveyQuery chooses a stretch of one level of the skiplist.
type SurveyQuery struct {
	// Around is in or after the range at the survey's centre.
	Around Place
	// Level leaves out lower ranges. Each level has about a sixteenth of the one below.
	Level int
	// Count is the most ranges to return. Half come before the centre, unless a side runs out.
	Count int
}

// Survey is neighbouring ranges in key order.
type Survey struct {
	Ranges []RangeReport `json:"ranges"`
	// Centre is the index of the last range that begins at or before the place.
	Centre int `json:"centre"`
	// Before and After say whether the level goes on.
	Before bool `json:"before"`
	After  bool `json:"after"`
}

// RangeReport is a range with its size, load and health.
type RangeReport struct {
	PlacedRange
	// Load is nil unless the leader answered, since only it knows the whole.
	Load *RangeLoad `json:"load"`

	UnderReplicated bool `json:"under_replicated"`
	// Unavailable is also set if the range is Silent.
	Unavailable bool `json:"unavailable"`
	// Partial means that it may lack points, after an accepted loss or during a restore.
	Partial     bool     `json:"partial"`
	SilentNodes []string `json:"silent_nodes"`
	Problem     string   `json:"problem"`
	// FormerKeepers name the nodes whose files it may still need.
	FormerKeepers []string `json:"former_keepers,omitempty"`
}

// RangeLoad is a range's size and its work over the last few seconds.
type RangeLoad struct {
	// Bytes is the size of one copy.
	Bytes             int64   `json:"bytes"`
	PointsWrittenRate float64 `json:"points_written_per_second"`
	PointsReadRate    float64 `json:"points_read_per_second"`
	// Cores is an estimate, over all seats.
	Cores float64 `json:"cores"`
}

// Survey asks the ranges near a place about themselves. It makes about one call
// for each range that it returns, whatever the size of the cluster.
func (c *Client) Survey(ctx context.Context, q SurveyQuery) (Survey, error) {
	if q.Count < 1 || q.Count > MaxSurvey || q.Level < 0 || q.Level > cluster.RootLevel {
		return Survey{}, fmt.Errorf("%w: a survey takes a count from 1 to %d and a level from 0 to %d", route.ErrInvalid, MaxSurvey, cluster.RootLevel)
	}
	ctx, cancel := c.remote.Bounded(ctx)
	defer cancel()
	s := &surveyor{client: c, query: q, reports: map[cluster.RangeID]finding{}}
	err := s.seek(ctx, q.Around.key())
	// The root is on every level, so there is always a range at or before the place.
	if err == nil && (len(s.lane) == 0 || q.Around.key().Less(s.lane[0].Span.Start)) {
		err = s.seek(ctx, keys.Everything.Start)
	}
	if err != nil {
		return Survey{}, err
	}
	for {
		first, centre, end := s.window()
		var due []cluster.Route
		for _, side := range [][]cluster.Route{reversed(s.lane[first:centre]), s.lane[centre:end]} {
			side = slices.DeleteFunc(slices.Clone(side), s.reported)
			due = append(due, side[:min(len(side), surveyAhead)]...)
		}
		if len(due) > 0 {
			if err := s.inspectAll(ctx, due); err != nil {
				return Survey{}, err
			}
		} else if key, ok := s.gap(first, centre, end); ok {
			if err := s.seek(ctx, key); err != nil {
				return Survey{}, err
			}
		} else {
			survey := Survey{Centre: centre - first, Before: s.lane[first].Span.Start != keys.Everything.Start, After: end < len(s.lane)}
			for _, r := range s.lane[first:end] {
				survey.Ranges = append(survey.Ranges, s.reports[r.ID].RangeReport)
			}
			return survey, nil
		}
	}
}

func reversed(routes []cluster.Route) []cluster.Route {
	routes = slices.Clone(routes)
	slices.Reverse(routes)
	return routes
}

// surveyor spreads out from the centre. Each range names its neighbours on the
// level, so the lane has no gap once all of the window has answered.
type surveyor struct {
	client *Client
	query  SurveyQuery
	// lane is the known ranges of the level, in key order.
	lane    []cluster.Route
	reports map[cluster.RangeID]finding
	sought  []keys.Key
	// silent has the addresses that failed once, and are not waited for again.
	silent sync.Map
}

// finding is a report, with where its range ended at the time.
type finding struct {
	RangeReport
	end   keys.Key
	tries int
}

// reported is false again if the range has split since it answered.
func (s *surveyor) reported(r cluster.Route) bool {
	found, ok := s.reports[r.ID]
	i, _ := s.index(r.Span.Start)
	overtaken := i+1 < len(s.lane) && s.lane[i+1].Span.Start.Less(found.end)
	return ok && (!overtaken || found.tries >= maxTries)
}

func (s *surveyor) index(key keys.Key) (int, bool) {
	return slices.BinarySearchFunc(s.lane, key, func(r cluster.Route, k keys.Key) int { return r.Span.Start.Compare(k) })
}

func (s *surveyor) learn(r cluster.Route) {
	switch i, known := s.index(r.Span.Start); {
	case int(r.Level) < s.query.Level:
	case !known:
		s.lane = slices.Insert(s.lane, i, r)
	case r.Generation() > s.lane[i].Generation():
		s.lane[i] = r
	}
}

func (s *surveyor) window() (first, centre, end int) {
	centre, exact := s.index(s.query.Around.key())
	if !exact {
		centre = max(centre-1, 0)
	}
	end = min(max(centre-s.query.Count/2, 0)+s.query.Count, len(s.lane))
	return max(end-s.query.Count, 0), centre, end
}

// gap finds the keys nearest the centre that no known range accounts for, as
// when several in a row are down. Only the lowest level tiles the key space.
func (s *surveyor) gap(first, centre, end int) (keys.Key, bool) {
	if s.query.Level > 0 {
		return keys.Key{}, false
	}
	var gaps []keys.Key
	for i := centre; i >= first && centre-i < s.query.Count/2; i-- {
		if start := s.lane[i].Span.Start; start != keys.Everything.Start && (i == 0 || s.lane[i-1].Span.End.Less(start)) {
			gaps = append(gaps, justBefore(start))
		}
	}
	for i := centre; i < end && i+1-first < s.query.Count; i++ {
		if next := s.lane[i].Span.End; next != keys.Everything.End && (i+1 == len(s.lane) || next.Less(s.lane[i+1].Span.Start)) {
			gaps = append(gaps, next)
		}
	}
	for _, key := range gaps {
		if !slices.Contains(s.sought, key) {
			return key, true
		}
	}
	return keys.Key{}, false
}

// justBefore returns a key in the range before the one that begins at start.
func justBefore(start keys.Key) keys.Key {
	if start.Time > keys.MinTime {
		return keys.Key{Series: start.Series, Time: start.Time - 1}
	}
	series := []byte(start.Series)
	if last := len(series) - 1; series[last] == 0 {
		series = series[:last]
	} else {
		series[last]--
		series = append(series, bytes.Repeat([]byte{0xff}, keys.MaxSeriesLength)...)
	}
	return keys.Key{Series: string(series), Time: keys.MaxTime}
}

// seek searches for the first range from key on that answers, and learns its neighbours.
func (s *surveyor) seek(ctx context.Context, key keys.Key) error {
	if slices.Contains(s.sought, key) {
		return nil
	}
	s.sought = append(s.sought, key)
	found, err := s.client.hearOf(ctx, key)
	if err == nil {
		err = s.inspectAll(ctx, []cluster.Route{found})
	}
	if err == nil && s.reports[found.ID].Silent && found.Span.End != keys.Everything.End {
		return s.seek(ctx, found.Span.End)
	}
	return err
}

// hearOf ends a search at the first word of the range. To wait for a seat to
// confirm it would cost seconds for each range that is down.
func (c *Client) hearOf(ctx context.Context, key keys.Key) (cluster.Route, error) {
	d := c.remote.NewDriver(ctx)
	defer d.End()
	recorder := &hopRecorder{driver: d}
	find := c.remote.Router().Find(recorder, key)
	for !find.Done() {
		d.Advance(find)
		if i := slices.IndexFunc(recorder.heard, func(r cluster.Route) bool { return r.Span.Contains(key) }); i >= 0 {
			find.Close(nil)
			return recorder.heard[i], nil
		}
	}
	return find.Found().Route, find.Err()
}

func (s *surveyor) inspectAll(ctx context.Context, routes []cluster.Route) error {
	replies, errs := make([]*protocol.InspectReply, len(routes)), make([]error, len(routes))
	var all sync.WaitGroup
	for i := range routes {
		all.Go(func() { replies[i], errs[i] = s.inspect(ctx, routes[i]) })
	}
	all.Wait()
	for i, reply := range replies {
		if errs[i] != nil {
			return errs[i]
		}
		s.learn(routes[i])
		found := finding{newRangeReport(&routes[i], reply), routes[i].Span.End, s.reports[routes[i].ID].tries + 1}
		if reply != nil {
			found.end = reply.Route.Span.End
			for _, r := range append(reply.Near, reply.Route) {
				s.learn(r)
			}
		}
		s.reports[routes[i].ID] = found
	}
	return nil
}

// inspect returns the leader's reply, or failing that another seat's, or nil.
func (s *surveyor) inspect(ctx context.Context, r cluster.Route) (best *protocol.InspectReply, err error) {
	request := &protocol.InspectRequest{Range: r.ID, Start: r.Span.Start, Level: uint8(s.query.Level)}
	var asked []string
	for range maxInspections {
		addr, ok := s.nextSeat(&r, asked)
		if !ok {
			break
		}
		asked = append(asked, addr)
		reply := new(protocol.InspectReply)
		switch err := s.client.remote.Ask(ctx, addr, surveyPatience, protocol.MethodInspect, request, reply); {
		case errors.Is(err, route.ErrUnavailable):
			s.silent.Store(addr, true)
		case err != nil:
			return nil, err
		case reply.Leading:
			return reply, nil
		case reply.Fault.Code == protocol.OK && reply.Route.Generation() >= r.Generation():
			best, r = reply, reply.Route
		case reply.Fault.Code == protocol.OK && best == nil:
			best = reply
		}
		for _, newer := range reply.Fault.Routes {
			if newer.ID == r.ID && newer.Generation() > r.Generation() {
				r = newer
			}
		}
	}
	return best, nil
}

// nextSeat prefers the leader.
func (s *surveyor) nextSeat(r *cluster.Route, asked []string) (addr string, ok bool) {
	for _, seat := range r.Seats {
		if _, silent := s.silent.Load(seat.Node.Addr); !silent && !slices.Contains(asked, seat.Node.Addr) && (!ok || seat.ID == r.Leader) {
			addr, ok = seat.Node.Addr, true
		}
	}
	return addr, ok
}

func newRangeReport(hearsay *cluster.Route, reply *protocol.InspectReply) RangeReport {
	if reply == nil {
		report := RangeReport{PlacedRange: placedRange(hearsay, true), UnderReplicated: true, Unavailable: true, Problem: "none of its seats answered"}
		for _, seat := range hearsay.Seats {
			report.SilentNodes = append(report.SilentNodes, seat.Node.Name)
		}
		report.Leader = ""
		return report
	}
	stats := reply.Stats
	report := RangeReport{
		PlacedRange:     placedRange(&reply.Route, false),
		UnderReplicated: stats.UnderReplicated, Unavailable: stats.Unavailable, Partial: stats.Partial,
		SilentNodes: append([]string{}, stats.Silent...), Problem: stats.Problem,
	}
	for _, node := range reply.Route.Former {
		report.FormerKeepers = append(report.FormerKeepers, node.Name)
	}
	if reply.Leading {
		report.Load = &RangeLoad{Bytes: stats.Bytes, PointsWrittenRate: stats.WriteRate, PointsReadRate: stats.ReadRate, Cores: stats.Load}
	} else {
		report.Leader = ""
	}
	return report
}
