package admin

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/caller/backup"
	"meterline/internal/caller/exchange"
	"meterline/internal/caller/query"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/write"
	"meterline/internal/cluster/restoring"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// RestoreOptions may be left zero.
type RestoreOptions struct {
	VerifyOptions
	// Overwrite restores into feeders that have points. The backup's values then replace those of the same keys,
	// and a reading with no feeder is corrected on the feeder that it has since been sent with. The cluster keeps its settings.
	Overwrite bool
	// Partial accepts a backup that is partial, or whose exchanges or attributes are damaged. The restore ends with a *PartialError.
	Partial bool
}

// flags tells one restore of a backup from another.
func (o RestoreOptions) flags() (text string) {
	const longest = 200
	var feeders []string
	for _, span := range o.Feeders {
		feeders = append(feeders, strings.Join(slices.Compact([]string{span.First, span.Last}), ".."))
	}
	if slices.Sort(feeders); len(feeders) > 0 {
		text = " --feeder " + strings.Join(feeders, ",")
	}
	if len(text) > longest {
		text = fmt.Sprintf("%.*s... (%.8x)", longest, text, sha256.Sum256([]byte(text)))
	}
	if o.Overwrite {
		text += " --overwrite"
	}
	return text
}

// Restore verifies a backup, and then writes its points to the cluster. Meanwhile the feeders and times that the
// backup holds are marked, as after a loss, and other writes and deletes there fail with ErrUnavailable.
// An empty cluster also gets the backup's settings, unless only some feeders are restored.
//
// It needs the admin right. After a failure, call it again. With no Number, it then goes on with the same backup.
func (c *Client) Restore(ctx context.Context, source Storage, options RestoreOptions) (BackupReport, error) {
	return c.RestoreClaimed(ctx, source, options, 0)
}

func (c *Client) planRestore(ctx context.Context, source Storage, options RestoreOptions, order restoring.Order) (r *restore, err error) {
	order.Name.Flags, order.Run, order.Strict = options.flags(), rand.Uint64()|1, true
	r = &restore{client: c, options: options, order: order, horizon: keys.MinTime}
	if r.chosen, err = options.open(c.withTimeout(source)); err != nil {
		return nil, err
	}
	if r.crew, err = c.newCrew(ctx, protocol.MethodRestore, r.archive, options.Progress); err != nil {
		return nil, err
	}
	return r, r.plan(ctx)
}

// RestoreClaimed is Restore, but fails with ErrInvalid unless the claim, if it is not zero, still stands on all its keys.
func (c *Client) RestoreClaimed(ctx context.Context, source Storage, options RestoreOptions, claim uint64) (report BackupReport, err error) {
	defer func() { err = explainBackup(err) }()
	r, err := c.planRestore(ctx, source, options, restoring.Order{Follows: claim})
	if err != nil {
		return report, err
	}
	report, loaded, err := r.prepare(ctx)
	if err != nil {
		return BackupReport{}, r.withdraw(ctx, err)
	}
	if !loaded {
		report, err = r.load(ctx)
	}
	if err == nil {
		err = r.finish(ctx, &report)
	}
	if err != nil {
		return BackupReport{}, adviseOnRestore(err)
	}
	report.Relayed = r.crew.relayed.Load()
	return report, report.partial()
}

// adviseOnRestore is for a run that has begun to write. It goes by the text, which is all that is left of an error from a node that loads.
func adviseOnRestore(err error) error {
	if strings.Contains(err.Error(), restoring.ErrOver.Error()) {
		return fmt.Errorf("%w; what it has written stays, so if it was given up, restore into a new cluster, or ask to overwrite", err)
	}
	return fmt.Errorf("the restore is unfinished, so repeat it: %w", err)
}

// restore is one run of a restore. Package restoring has the ranges' side.
type restore struct {
	chosen
	client  *Client
	crew    *crew
	options RestoreOptions
	// order is what each step tells the ranges.
	order          restoring.Order
	skipsDirectory bool
	// ids is what is declared, or will be once it has given the backup's declarations.
	ids  declared.IDs
	owes owedRules
	// opened says that an earlier run may have begun to write.
	opened bool
	// marksAll says that ids are unique or that it restores readings with no feeder, which concerns every feeder.
	marksAll bool
	// expiring is set if the restore is to set a retention, and holds the points which that would remove.
	expiring []restoring.Hold
	// exchanges are the backup's that it may bring.
	exchanges  []exchange.Record
	attributes savedAttributes
	// horizon is the latest time before which a range has said that it keeps nothing.
	horizon int64
}

// plan chooses the backup, and refuses what it can before anything is marked.
func (r *restore) plan(ctx context.Context) error {
	marks, err := r.step(ctx, restoring.Look)
	if err != nil {
		return err
	}
	begun := slices.DeleteFunc(slices.Clone(marks), func(m restoring.Mark) bool { return m.Name.Flags != r.order.Name.Flags || leftOver(m) })
	if err := r.chooseAmong(ctx, begun); err != nil {
		return err
	}
	if missing := describeBackup(r.manifest, true, r.task.Only).Missing; len(missing) > 0 && !r.options.Partial {
		return route.Invalid(fmt.Errorf("the backup is partial, so choose another or ask for a partial restore; it may lack %s", missing[0]))
	}
	if err := r.meetCluster(ctx); err != nil {
		return err
	}
	if err := r.planRules(ctx, begun); err != nil {
		return err
	}
	extents, _ := r.manifest.Extents()
	r.order.Name.Backup, r.order.Holds, r.order.Lacking = string(r.manifest.ID), r.holds(extents), r.lacking()
	if r.order.Follows != 0 && r.marksAll { // the first look left out the other feeders' ranges
		if marks, err = r.step(ctx, restoring.Look); err != nil {
			return err
		}
	}
	if err := marks.Yield(r.order.Name, r.order.Holds); err != nil {
		if r.options.Number == 0 && begun.Yield(r.order.Name, r.order.Holds) != nil {
			err = fmt.Errorf("%w; %s does not have that backup, and what it has written stays, so a new cluster is the safest", err, r.archive.Place.Path)
		}
		return route.Invalid(err)
	}
	if err := r.requireSameMeaning(ctx, begun); err != nil {
		return err
	}
	if err := r.requireReplacements(ctx); err != nil {
		return err
	}
	if err := r.planExchanges(ctx, len(marks) > 0); err != nil {
		return err
	}
	if r.options.Overwrite || slices.ContainsFunc(begun, func(m restoring.Mark) bool { return m.Name == r.order.Name }) {
		return nil
	}
	return r.client.requireEmpty(ctx, read.Request{Spans: r.scope(), From: keys.MinTime, To: keys.MaxTime})
}

// requireReplacements refuses to restore the empty feeder without the readings that hide its replaced copies.
func (r *restore) requireReplacements(ctx context.Context) error {
	if r.order.Follows != 0 {
		return nil // that run has looked, and its claim would not last for another look
	}
	if !r.restores("") {
		return r.requireCorrections(ctx)
	}
	if r.ids == declared.IDsPerFeeder {
		return nil // nothing replaces them
	}
	feeders, err := r.archive.Replacing(ctx, r.manifest, r.task.Only)
	if err != nil || len(feeders) == 0 {
		return err
	}
	return route.Invalid(fmt.Errorf("readings with no feeder may have been replaced by ones that name one, and would come back; restore these feeders too: %s", listFeeders(feeders)))
}

// requireCorrections refuses to restore named feeders without the readings that may correct theirs. A later backup has those marked.
func (r *restore) requireCorrections(ctx context.Context) error {
	if !r.manifest.Compared.IsZero() || !r.manifest.MayHideCorrections() {
		return nil
	}
	if saved, err := r.savedDeclarations(); err != nil || saved.IDs == declared.IDsPerFeeder {
		return err
	}
	copies, err := r.archive.CopiesOf(ctx, r.manifest, r.scope().Disjoint(), keys.MinTime)
	if err != nil || copies.Differing == 0 {
		return err
	}
	return route.Invalid(fmt.Errorf(`the backup has %d of those readings with no feeder too, and with another value, which may be the later; restore the feeder "" too, if need be into a new cluster`, copies.Differing))
}

func listFeeders(sorted []string) string {
	const shown = 50
	list := strings.Join(sorted[:min(len(sorted), shown)], ",")
	if len(sorted) > shown {
		list += fmt.Sprintf(" and %d more, up to %s", len(sorted)-shown, sorted[len(sorted)-1])
	}
	return list
}

// leftOver reports whether a mark says nothing of its restore: the directory's may outlast one that was given up.
func leftOver(m restoring.Mark) bool {
	return m.Phase != restoring.Claimed && !slices.ContainsFunc(m.Holds, restoring.Hold.OfPoints)
}

// chooseAmong prefers, to the newest backup, one whose restore has begun.
func (r *restore) chooseAmong(ctx context.Context, begun restoring.Marks) error {
	entries, err := r.archive.List(ctx)
	if err != nil {
		return err
	}
	at := slices.IndexFunc(entries, func(e backup.Entry) bool {
		return slices.ContainsFunc(begun, func(m restoring.Mark) bool { return m.Name.Backup == string(e.ID) })
	})
	if r.options.Number == 0 && at >= 0 {
		return r.choose(ctx, entries[at].ID.Number())
	}
	return r.choose(ctx, r.options.Number)
}

// takesSettings is false where the backup's retention could remove points that the cluster had before.
func (r *restore) takesSettings() bool { return len(r.task.Only) == 0 && !r.options.Overwrite }

func (r *restore) meetCluster(ctx context.Context) error {
	ctx, cancel := r.client.remote.Bounded(ctx)
	defer cancel()
	hello, err := r.client.remote.HelloOfMember(ctx)
	if err != nil {
		return err
	}
	m := r.manifest
	if r.skipsDirectory = hello.Settings.SkipsDirectory; len(r.task.Only) == 0 && (m.FeederTag != hello.Settings.FeederTag || m.MeterTag != hello.Settings.MeterTag) {
		return route.Invalid(fmt.Errorf("the backup is of a cluster with other tags; found one with `meterline init --feeder-tag %s --meter-tag %s`", m.FeederTag, m.MeterTag))
	}
	period, _ := time.ParseDuration(m.Settings[retentionSetting]) // zero if it has none
	if !r.takesSettings() || period == 0 {
		return nil
	}
	own, err := r.client.settings(ctx)
	if own[retentionSetting] == "" {
		r.expiring = []restoring.Hold{{Span: keys.Space(keys.SpacePoints), From: keys.MinTime, To: time.Now().Add(-period).UnixNano(), Guard: true}}
	}
	return err
}

// prepare does all that comes before the first write. It reports whether an earlier run has written everything.
func (r *restore) prepare(ctx context.Context) (report BackupReport, loaded bool, err error) {
	marks, err := r.claim(ctx)
	if err == nil {
		err = r.verifyRecords(ctx)
	}
	if err != nil {
		return report, false, err
	}
	if report, err = r.run(ctx, &r.crew.Crew, backup.Check); err != nil {
		return report, false, err
	}
	if report.Points == 0 && len(r.task.Only) > 0 {
		return report, false, route.Invalid(fmt.Errorf("backup %d has no point on those feeders", report.Number))
	}
	if err = r.readExchanges(ctx); err != nil {
		return report, false, err
	}
	extents, recorded := r.manifest.Extents()
	if !recorded {
		extents = r.found
	}
	r.order.Holds = r.holds(extents)
	var untouched keys.Spans
	for _, m := range marks {
		switch {
		case m.Run != r.order.Run || leftOver(m):
		case m.Phase == restoring.Sealed:
			return report, true, r.findHorizon(ctx)
		case m.Phase == restoring.Claimed:
			untouched = append(untouched, restoring.Marks{m}.Spans()...)
		default:
			r.opened = true
		}
	}
	if !r.options.Overwrite {
		err = r.requireHeldEmpty(ctx, r.order.Holds, untouched.Disjoint())
	} else if !r.opened { // what has come outside its holds since then is later, and stands
		err = r.requireCorrectable(ctx)
	}
	if err == nil && !r.opened {
		err = r.requireOneValue(ctx)
	}
	var feeders map[string][]string
	if err == nil {
		feeders, err = r.admitSeries(ctx)
	}
	if err == nil {
		err = r.admitAttributes(ctx, feeders)
	}
	if err == nil && !r.opened {
		err = r.reserveLoads(ctx)
	}
	return report, false, err
}

// verifyRecords checks the exchanges and attributes. A partial restore takes damaged ones for lost, so that the points can still be had.
func (r *restore) verifyRecords(ctx context.Context) error {
	parts := r.manifest.MeterParts()
	for i, part := range parts {
		switch err := r.checkRecords(ctx, r.crew.Crew, part); {
		case errors.Is(err, backup.ErrDamaged) && r.options.Partial:
			parts[i] = backup.Part{Span: part.Span, Lost: []backup.Span{part.Span}}
		case errors.Is(err, backup.ErrDamaged):
			return fmt.Errorf("%w; that file has exchanges or attributes, so choose another backup, or ask for a partial restore and then give them again", err)
		case err != nil:
			return err
		}
	}
	return nil
}

// requireHeldEmpty makes one query for each window. Nobody else can write there now, so what is empty stays so.
// A reading with no feeder would give way to the backup's.
func (r *restore) requireHeldEmpty(ctx context.Context, holds []restoring.Hold, untouched keys.Spans) error {
	var requests []read.Request
	for _, hold := range holds {
		spans := untouched.Near(hold.Span).Within(hold.Span)
		if len(spans) == 0 || !hold.OfPoints() {
			continue
		}
		if last := len(requests) - 1; last >= 0 && requests[last].From == hold.From && requests[last].To == hold.To {
			requests[last].Spans = append(requests[last].Spans, spans...)
		} else {
			requests = append(requests, read.Request{Spans: spans, From: hold.From, To: hold.To})
		}
	}
	for _, request := range requests {
		if err := r.client.requireEmpty(ctx, request); err != nil {
			return err
		}
	}
	return nil
}

// withdraw lifts the marks that a run has made, if it has failed before writing. One that was only interrupted
// keeps them, or the readings that have come since would have its next run refused.
func (r *restore) withdraw(ctx context.Context, failure error) error {
	if ctx.Err() != nil {
		return fmt.Errorf("the restore is unfinished, so repeat it: %w", failure)
	}
	const advice = "so repeat the restore, or give it up with `meterline loss resent --all`"
	marks, err := r.step(ctx, restoring.Withdraw)
	if err != nil {
		return fmt.Errorf("%w; its keys may still be marked, %s", failure, advice)
	}
	if slices.ContainsFunc(marks, func(m restoring.Mark) bool { return m.Run == r.order.Run }) {
		return fmt.Errorf("%w; its keys are still marked from an earlier run, %s", failure, advice)
	}
	return failure
}

func (r *restore) load(ctx context.Context) (BackupReport, error) {
	copies, err := r.copies(ctx, keys.MinTime)
	if err != nil {
		return BackupReport{}, err
	}
	r.noteIfCompared(copies)
	if err := r.noteIfPartial(ctx); err != nil {
		return BackupReport{}, err
	}
	if err := r.passOnDoubt(ctx); err != nil {
		return BackupReport{}, err
	}
	if _, err := r.step(ctx, restoring.Open); err != nil {
		return BackupReport{}, err
	}
	if r.takesSettings() {
		saved, err := r.savedDeclarations()
		if saved.IDs = r.ids; err == nil {
			err = r.giveDeclarations(ctx, saved)
		}
		if err != nil {
			return BackupReport{}, err
		}
	}
	r.task.Run, r.task.Holds = r.order.Run, written(r.order.Holds)
	if err := r.bringExchanges(ctx, exchange.Restore.Own); err != nil {
		return BackupReport{}, err
	}
	if err := r.loadReplacements(ctx, copies); err != nil {
		return BackupReport{}, err
	}
	report, err := r.runOn(ctx, &r.crew.Crew, backup.Load, backup.Sliced(r.parts, len(r.crew.Machines)))
	if err == nil {
		err = r.bringExchanges(ctx, exchange.Restore.Lent)
	}
	if err == nil {
		err = r.bringAttributes(ctx)
	}
	if err == nil && r.options.Overwrite {
		if err = r.correctHidden(ctx); err == nil {
			err = r.dropOverwritten(ctx)
		}
	}
	return report, err
}

// noteIfCompared lets the survey drop the copies. If a whole backup has no reading with two values, any other value is a later one.
func (r *restore) noteIfCompared(copies backup.Copies) {
	if !r.manifest.MayHideCorrections() || copies.Differing == 0 && len(r.order.Lacking) == 0 {
		format.Put(&r.order.Compared, true)
	}
}

// finish is for when every point has been written. It takes from the report those that are not stored.
func (r *restore) finish(ctx context.Context, report *BackupReport) error {
	if _, err := r.step(ctx, restoring.Seal); err != nil {
		return err
	}
	// It has taken no turns, so they must be taken anew.
	if err := r.client.SpreadIDs(ctx); err != nil {
		return err
	}
	// The marks keep deletes from uncovering a replaced copy until then.
	if err := r.client.awaitSurvey(ctx); err != nil {
		return err
	}
	if r.takesSettings() {
		if err := r.giveRetention(ctx); err != nil {
			return err
		}
	}
	if _, err := r.step(ctx, restoring.Look); err != nil {
		return err
	}
	if slices.ContainsFunc(r.order.Holds, func(h restoring.Hold) bool { return !h.Guard && h.From < r.horizon }) {
		r.task.Oldest = r.horizon
		kept, err := r.run(ctx, &r.crew.Crew, backup.Count)
		if err != nil {
			return err
		}
		report.Points, report.Expired = kept.Points, report.Points-kept.Points
	}
	copies, err := r.copies(ctx, r.horizon)
	if err != nil {
		return err
	}
	r.noteIfCompared(copies)
	if report.Points -= copies.Count; r.order.Compared.IsZero() {
		report.Points += copies.Differing
	}
	_, err = r.step(ctx, restoring.Lift)
	return err
}

// step tells every range that the restore may concern, and returns their marks.
// The directory goes first, so that keys which are marked by feeder are marked by meter too.
func (r *restore) step(ctx context.Context, step restoring.Step) (restoring.Marks, error) {
	r.order.Step = step
	first, err := r.tell(ctx, directory)
	// A range must not vouch for a meter whose other feeder is yet to come, and cannot again while the directory is marked.
	if err == nil && r.skipsDirectory && (step == restoring.Claim || step == restoring.Open && len(r.order.Lacking) > 0) {
		err = r.client.doubtRegistrations(ctx)
	}
	if err != nil {
		return nil, err
	}
	told := append(r.scope(), keys.EmptyFeeder)
	// A write that was given up, under any feeder, could yet replace a reading that is restored with none.
	if r.marksAll {
		told = append(told, keys.NamedFeeders)
	}
	rest, err := r.tell(ctx, told...)
	return append(first, rest...), err
}

func (r *restore) tell(ctx context.Context, spans ...keys.Span) (restoring.Marks, error) {
	order := r.order
	told := r.client.tellRanges(ctx, protocol.EraseRequest{Note: fmt.Sprintf("%s: %s", order.Step, order.Name), Spans: spans, Mark: &order})
	answers := told.Restores()
	if answers.Horizon != nil {
		r.horizon = max(r.horizon, *answers.Horizon)
	}
	return answers.Marks, explainFence(told.Err())
}

// explainFence keeps a restore that the ranges have refused from trying again.
func explainFence(err error) error {
	if refusal, ok := errors.AsType[*write.RestoreError](err); ok && refusal.Fenced {
		return fmt.Errorf("%w: %s", backup.ErrInvalid, refusal.Error())
	}
	return err
}

// fewSpans are each given a scan. More are first taken together, which in a new cluster is one scan for thousands of feeders.
const fewSpans = 8

var errBetweenSpans = errors.New("there are points between the spans")

func (c *Client) requireEmpty(ctx context.Context, request read.Request) error {
	spans := keys.Spans(request.Spans).Disjoint()
	if request.Spans = spans; len(spans) > fewSpans {
		request.Spans = []keys.Span{spans.Hull()}
	}
	err := c.requireNoneIn(ctx, request, spans)
	if !errors.Is(err, errBetweenSpans) {
		return err
	}
	for _, half := range [...]keys.Spans{spans[:len(spans)/2], spans[len(spans)/2:]} {
		request.Spans = half
		if err := c.requireEmpty(ctx, request); err != nil {
			return err
		}
	}
	return nil
}

func (c *Client) requireNoneIn(ctx context.Context, request read.Request, spans keys.Spans) error {
	ctx, cancel := c.remote.Bounded(ctx)
	defer cancel()
	request.Exchanges = true
	rows := query.ReadWhatIsLeft(ctx, c.remote, request)
	defer rows.Close()
	for rows.Next() {
		at := rows.Columns()
		first := keys.Key{Series: keys.Series{Feeder: at.Feeder, Meter: at.Meter, Channel: at.Channel}.Key(), Time: at.Times[0]}
		if len(spans) > len(request.Spans) && !spans.Overlaps(keys.Span{Start: first, End: first.Next()}) {
			return errBetweenSpans
		}
		if keys.IsExchangeChannel(at.Channel) {
			if !slices.ContainsFunc(at.Values, func(v float64) bool { return !math.IsNaN(v) }) {
				continue // it has been withdrawn
			}
			return route.Invalid(fmt.Errorf("an exchange of meter %q is already declared on feeder %q; run `meterline upgrade finish` first, or ask to overwrite", at.Meter, at.Feeder))
		}
		return route.Invalid(fmt.Errorf("the cluster already has points on feeder %q, as of meter %q; restore into a new cluster, or ask to overwrite them", at.Feeder, at.Meter))
	}
	return rows.End()
}
