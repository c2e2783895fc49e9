package cli

import (
	"context"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"time"

	"meterline/client"
	"meterline/internal/dataio/params"
	"meterline/internal/points/keys"
)

// unmatched is the meters, feeders and channels of a selection that nothing has matched yet.
// Any text may be a name, so only the data can show that one is a mistake.
type unmatched struct {
	query            client.Query
	meters, channels map[string]bool
	feeders          []params.FeederTerm
	// feedersSeen spares a second look through feeders.
	feedersSeen map[string]bool
}

func newUnmatched(s params.Selection, query client.Query) *unmatched {
	setOf := func(names []string) map[string]bool {
		set := map[string]bool{}
		for _, name := range names {
			set[name] = true
		}
		return set
	}
	return &unmatched{query, setOf(query.Meters), setOf(query.Channels), s.FeederTerms(), map[string]bool{}}
}

func (u *unmatched) none() bool { return len(u.meters)+len(u.channels)+len(u.feeders) == 0 }

func (u *unmatched) saw(feeder, meter, channel string) {
	delete(u.meters, meter)
	delete(u.channels, channel)
	if len(u.feeders) > 0 && !u.feedersSeen[feeder] {
		u.feedersSeen[feeder] = true
		u.feeders = slices.DeleteFunc(u.feeders, func(term params.FeederTerm) bool {
			return slices.ContainsFunc(term.Spans, func(span client.FeederSpan) bool {
				return keys.CompareIDs(span.First, feeder) <= 0 && keys.CompareIDs(feeder, span.Last) <= 0
			})
		})
	}
}

// lookUpPatience keeps a range that is down from holding up the command for a note.
const lookUpPatience = 5 * time.Second

// lookUpAndSay goes by a listing, for a command whose result does not name every series.
func (u *unmatched) lookUpAndSay(ctx context.Context, c *client.Client, out io.Writer) {
	if u.none() {
		return
	}
	listing := client.ListQuery{Level: client.Feeders, Meters: u.query.Meters, Feeders: u.query.Feeders}
	if len(u.query.Channels) > 0 {
		listing.Level = client.Channels
	} else if len(u.query.Meters) > 0 {
		listing.Level = client.Meters
	}
	ctx, cancel := context.WithTimeout(ctx, lookUpPatience)
	defer cancel()
	names := c.List(ctx, listing)
	defer names.Close()
	for !u.none() && names.Next() {
		if name := names.Name(); listing.Level != client.Channels || slices.Contains(u.query.Channels, name.Channel) {
			u.saw(name.Feeder, name.Meter, name.Channel)
		}
	}
	if err := names.Err(); err != nil && !u.none() {
		sayf(out, "note: could not check that each meter, feeder and channel that is named has points: %v", err)
		return
	}
	u.say(out)
}

var dashedSpan = regexp.MustCompile(`\d *[-–:] *\D*\d`)

func (u *unmatched) say(out io.Writer) {
	note := func(what string, names []string, advice string) {
		const shown = 10
		if len(names) == 0 {
			return
		}
		list := fmt.Sprintf("%q", names[:min(len(names), shown)])
		if list = list[1 : len(list)-1]; len(names) > shown {
			list += fmt.Sprintf(" and %d more", len(names)-shown)
		}
		sayf(out, "note: the selection has no points of %s %s%s", what, list, advice)
	}
	var feeders []string
	advice := ""
	for _, term := range u.feeders {
		if feeders = append(feeders, term.Text); dashedSpan.MatchString(term.Text) {
			advice = "; a span is written as in 14..20"
		}
	}
	note("feeder", feeders, advice)
	note("meter", slices.SortedFunc(maps.Keys(u.meters), keys.CompareIDs), "")
	note("channel", slices.Sorted(maps.Keys(u.channels)), "; `meterline list channels` gives their names")
}

// watchedRows, watchedSummaries and watchedNames show each series of an answer to an unmatched.
type (
	watchedRows struct {
		*client.Rows
		*unmatched
	}
	watchedSummaries struct {
		*client.Summaries
		*unmatched
	}
	watchedNames struct {
		*client.Names
		*unmatched
	}
)

func (w watchedRows) Columns() *client.Columns {
	run := w.Rows.Columns()
	w.saw(run.Feeder, run.Meter, run.Channel)
	return run
}

func (w watchedSummaries) Run() *client.SummaryRun {
	run := w.Summaries.Run()
	if run.Meter != "" { // a total names none
		w.saw(run.Feeder, run.Meter, run.Channel)
	}
	return run
}

func (w watchedNames) Name() client.Name {
	name := w.Names.Name()
	w.saw(name.Feeder, name.Meter, name.Channel)
	return name
}
