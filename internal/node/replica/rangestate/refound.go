package rangestate

import (
	"slices"

	"meterline/internal/cluster"
	"meterline/internal/cluster/turns"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/keys"
)

// refound returns an empty, marked range on this one's seats, for keys that have no log left.
// The entry changes the descriptor, so that no second one planned on the same can take effect.
func (s *State) refound(c *Change) *State {
	if s.Descriptor.Moving() || c.Span.Overlaps(s.Descriptor.Span) || c.Span.Empty() {
		return nil
	}
	made := Refounded(c, slices.Clone(s.edit().Seats), s.Retries.Limit, s.Whereabouts != nil)
	// The entry may be an earlier release's, whose range the other seats have stored as unsurveyed.
	made.Turns = (&turns.Record{Rule: s.Turns.Rule, Room: s.Turns.Room}).Resurveying(0, keys.All(c.Span))
	return made
}

// Refounded returns the first state of the range that a Refound makes.
func Refounded(c *Change, seats []cluster.Seat, retryWriters int, vouching bool) *State {
	at := cluster.Position{Term: cluster.FirstTerm(c.Epoch), Index: 1}
	made := Genesis(cluster.Descriptor{ID: cluster.RangeID(c.Number), Span: c.Span, Level: c.Level, Changed: at, Epoch: c.Epoch, Seats: seats})
	made.Retries.Limit, made.Lost, made.LossAccepted, made.Doubted = retryWriters, c.Span, at.Index, made.Stamp()
	made.Forks, made.Branches = cluster.Forks{{Epoch: c.Epoch, Index: at.Index}}, c.Branches
	if vouching {
		made.Whereabouts = whereabouts.New(made.Stamp(), c.Span).Doubting(made.Stamp())
	}
	return made
}
