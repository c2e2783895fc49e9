package sim

import (
	"context"
	"log/slog"
	"time"

	"meterline/internal/cluster"
)

// parting is a seat's clean stop. The first later process to be cleared may resume from
// there, and then owes only what the seat held. Any other owes all that was committed.
type parting struct {
	by, heir *process
	held     cluster.Position
}

// part has a process say farewell, and ends it after a while.
func (m *machine) part(lingers time.Duration, then func()) {
	w := m.w
	m.now(func() {
		w.noteParting(m)
		m.node.Seats.Part(m.clock())
		m.after(lingers, func() {
			m.stop(w.chance(0.5))
			then()
		})
	})
}

func (w *world) noteParting(m *machine) {
	w.note("clean stop", m)
	for _, s := range w.noteCommits(m) {
		if s.votes() {
			w.partings[place{m, s.route.ID}] = &parting{by: m.process, held: w.commits[s.route.ID].latestIn(s.log)}
		}
	}
}

// noteHeir must be called for each seat before its process ends.
func (w *world) noteHeir(s *seatView) {
	if p := w.partings[place{s.on, s.route.ID}]; p != nil && p.heir == nil && p.by != s.on.process && s.votes() {
		p.heir = s.on.process
	}
}

// owedBy returns the latest entry that a seat must hold if it votes.
func (w *world) owedBy(s *seatView) cluster.Position {
	if p := w.partings[place{s.on, s.route.ID}]; p != nil && p.heir == s.on.process && s.on.resumed[s.route.ID.String()] {
		return p.held
	}
	return s.on.owed[s.route.ID]
}

// resumptions is a process's log, from which it learns in which ranges that has resumed.
type resumptions struct {
	slog.Handler
	ranges map[string]bool
	in     string
}

func (resumptions) Enabled(context.Context, slog.Level) bool { return true }

func (r resumptions) Handle(ctx context.Context, line slog.Record) error {
	if line.Message == "resuming on the word of its peers" {
		r.ranges[r.in] = true
	}
	return r.Handler.Handle(ctx, line)
}

func (r resumptions) WithAttrs(attrs []slog.Attr) slog.Handler {
	for _, attr := range attrs {
		if attr.Key == "range" {
			r.in = attr.Value.String()
		}
	}
	r.Handler = r.Handler.WithAttrs(attrs)
	return r
}

// restartCleanly stops some machines together. Each leaves an image, which is the one that could pass for current.
func restartCleanly(w *world) {
	share := pick(w, 0.15, 0.4)
	for _, m := range w.running() {
		if w.chance(share) {
			m.part(w.upTo(300*time.Millisecond), func() {
				m.images = append(m.images, m.disk.Clone())
				w.later(w.outage(), m.start)
			})
		}
	}
}
