package server

import (
	"context"
	"slices"
	"time"

	"meterline/client"
	"meterline/internal/wire/protocol"
)

const (
	auditEvery = 2 * time.Second
	// listingRest is the wait between listings of the points' folder, for each file in it. They then cost the same however old the node is.
	listingRest = 4 * time.Millisecond
	// reportsLagBy outlasts the time that a keeper takes to notice an error, and its leader to hear of it.
	reportsLagBy = 15 * time.Second
	// sweepWidth is how many ranges are asked at once.
	sweepWidth = 32
)

// listingDue reports whether the time has come for the next listing, and if so sets the one after.
func (r *runner) listingDue(at *time.Duration) bool {
	if r.clock() < *at {
		return false
	}
	*at = r.clock() + time.Duration(r.node.Stores.Files())*listingRest
	return true
}

// guardFiles mends deletions from outside.
func (r *runner) guardFiles(ctx context.Context) error {
	var listAt time.Duration
	return r.every(ctx, auditEvery, func() error {
		pointsToo := r.listingDue(&listAt)
		return r.persist(ctx, "checking the files", func() error {
			if r.node.CheckFolder() != nil {
				return nil // an emptied folder is not to be filled again
			}
			return r.node.AuditFiles(pointsToo)
		})
	})
}

// hasLooseFiles reports whether an error may have put files out of use that no manifest lists.
func (r *runner) hasLooseFiles() bool {
	// In this order, as a stray is soon set aside.
	strays := r.node.Stores.HasStrays()
	aside, err := r.node.FilesAside()
	return strays || len(aside) > 0 || err != nil
}

// clearAside deletes the files that were set aside, once every range that could need them has since been seen to have three sound copies.
// They need not all have them at once, which a large cluster never does.
func (r *runner) clearAside(ctx context.Context) error {
	var listAt time.Duration
	return r.every(ctx, auditEvery, func() error {
		if !r.listingDue(&listAt) {
			return nil
		}
		loose := r.hasLooseFiles()
		if r.post(func(time.Duration) { r.node.Seats.SetLooseFiles(loose) }); !loose {
			return nil
		}
		aside, err := r.node.FilesAside()
		if err != nil || len(aside) == 0 {
			return nil // purge reports a folder that cannot be listed
		}
		// Twice, since a new leader takes its keepers on trust for a moment.
		for range 2 {
			if !sleep(ctx, reportsLagBy) || !awaitEachSound(ctx, r.Name, r.gateway.Survey, auditEvery) {
				return nil
			}
		}
		r.Logger.Info("this node's ranges have had three sound copies; deleting the files that were set aside", "files", len(aside))
		for _, name := range aside {
			_ = r.disk.Remove(name) // If it stays, it is listed again.
		}
		return nil
	})
}

// awaitEachSound goes through the ranges in key order, and waits at each until its leader says that it can do without a node's files. It is false if ctx ends first.
func awaitEachSound(ctx context.Context, name string, survey func(context.Context, client.SurveyQuery) (client.Survey, error), pause time.Duration) bool {
	for at := (client.Place{}); ; {
		found, err := survey(ctx, client.SurveyQuery{Around: at, Count: sweepWidth})
		sound := err == nil
		for i := found.Centre; sound && i < len(found.Ranges); i++ {
			report := &found.Ranges[i]
			at, sound = report.Start, doesWithout(report, name)
		}
		if sound && !found.After {
			return true
		}
		if !sound && !sleep(ctx, pause) {
			return false
		}
	}
}

// doesWithout reports whether a range is whole and has no mark of a loss, or has let a node go. It names a former keeper until three others have held all its points.
func doesWithout(report *client.RangeReport, name string) bool {
	named := slices.Contains(report.FormerKeepers, name) || slices.ContainsFunc(report.Seats, func(seat client.Seat) bool { return seat.Node.Name == name })
	return report.Load != nil && !report.Unavailable && (!report.UnderReplicated && !report.Partial || !named)
}

func (r *runner) aside(ctx context.Context, data []byte) (*protocol.AsideReply, error) {
	request := new(protocol.AsideRequest)
	if _, err := request.UnmarshalMsg(data); err != nil {
		return nil, err
	}
	if !request.Discard {
		return r.node.Aside(request), nil
	}
	return ask(ctx, r, func() *protocol.AsideReply { return r.node.Aside(request) })
}
