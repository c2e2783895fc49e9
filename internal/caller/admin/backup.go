package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/caller/backup"
	"meterline/internal/caller/query"
	"meterline/internal/caller/read"
	"meterline/internal/caller/remote"
	"meterline/internal/caller/route"
	"meterline/internal/cluster/setting"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/storage/objects"
	"meterline/internal/wire/protocol"
)

// Errors of a backup that cannot be used. Their text names the file or the backup.
var (
	ErrDamagedBackup    = backup.ErrDamaged
	ErrUnfinishedBackup = backup.ErrUnfinished
)

// DefaultBackupRate is the default for BackupOptions.Rate.
const DefaultBackupRate = 8 << 20

// Storage is where a cluster's backups are kept.
type Storage struct {
	// Path is a folder, or s3://BUCKET/PREFIX. Nodes that do not see the same folder at that path leave their work to this client.
	Path string `json:"path"`
	S3   S3     `json:"s3,omitzero"`
	// Timeout is how long a request to S3 may go on failing. The default is Config.Timeout, or two minutes with no Client.
	Timeout time.Duration `json:"-"`
}

const defaultStorageTimeout = 2 * time.Minute

func (c *Client) withTimeout(s Storage) Storage {
	s.Timeout = cmp.Or(s.Timeout, c.remote.Timeout)
	return s
}

// S3 says how to reach S3-compatible storage. No key is taken from the environment or from a metadata service.
type S3 struct {
	// Endpoint is a URL, such as https://s3.eu-west-1.amazonaws.com.
	Endpoint string `json:"endpoint"`
	// Region is us-east-1 if it is empty.
	Region       string `json:"region,omitzero"`
	AccessKey    string `json:"access_key"`
	SecretKey    string `json:"secret_key"`
	SessionToken string `json:"session_token,omitzero"`
}

func (s Storage) open() (*backup.Archive, error) {
	return backup.Open(objects.Place{Path: s.Path, S3: objects.S3(s.S3), Patience: cmp.Or(s.Timeout, defaultStorageTimeout)})
}

// BackupOptions may be left zero.
type BackupOptions struct {
	// Rate bounds the bytes that each node reads in a second. If it is set, it also bounds what this client reads back for each node.
	Rate int64
	// OnNodes leaves all the reading back of the stored files to the nodes, and none to this client.
	OnNodes bool
	// ReadBackOneIn, if it is over 1, has it read back only its new files and, in turn, one in so many of those that it shares with the last backup.
	// Such a backup removes no older one, so Keep must be zero. At 25 it reads about a twentieth of a long history.
	// If it meets damage in a file whose turn it is not, it begins again and reads back all.
	// It is off by default because damage to a file then goes unseen for up to so many backups. Set it once reading
	// everything no longer fits between two. See "Years of history" in journal/backup.md.
	ReadBackOneIn int
	// Keep, unless it is zero, removes all but so many finished backups once this one is finished and whole.
	Keep int
	// Partial goes on past keys that are marked as possibly lost. The backup records them, and ends with a *PartialError.
	Partial  bool
	Progress func(BackupProgress)
}

// BackupProgress says how many parts are done, in a Step that is "copy", "check", "load" or "count".
type BackupProgress struct {
	Step        string
	Done, Parts int
}

// Backup describes one backup.
type Backup struct {
	// Number counts from 1.
	Number   int       `json:"number"`
	Began    time.Time `json:"began"`
	Finished bool      `json:"finished"`
	// Points and Bytes are all that it holds, with what it shares with other backups.
	Points int64 `json:"points"`
	Bytes  int64 `json:"bytes"`
	// Missing lists the keys that were marked as possibly lost, or were in doubt. A backup with any is partial.
	Missing []query.Gap `json:"missing,omitempty"`
	// ReadBackOneIn is set if only that share of its older files was read back.
	ReadBackOneIn int `json:"read_back_one_in,omitzero"`
	// Damage is set by ListBackups if the backup's manifest cannot be read.
	Damage string `json:"damage,omitzero"`
}

// BackupReport says what a backup, a restore or a verification did. Its Points and Missing are of the feeders asked for.
type BackupReport struct {
	Backup
	// Expired counts the points that a restore has left out, or removed again, as past the retention. They are not among Points.
	Expired int64 `json:"expired_points,omitzero"`
	// ReadBackSince is set by Backup, if it can tell. All its files have been read back since then, which is when it began unless it read only a share.
	ReadBackSince time.Time `json:"read_back_since,omitzero"`
	// Moved is the bytes that were stored, or fetched.
	Moved int64 `json:"moved_bytes"`
	// Relayed means that some of them passed through this client, since nodes do not see the folder.
	Relayed bool `json:"relayed"`
}

func describeBackup(m *backup.Manifest, finished bool, only []backup.Span) Backup {
	b := Backup{Number: m.ID.Number(), Began: m.Began, Finished: finished}
	if sample, _ := m.Sample.Get(); sample.Base != "" {
		b.ReadBackOneIn = sample.OneIn
	}
	for _, part := range m.AllParts() {
		if b.Bytes += part.Bytes; !keys.MeterRecords.Covers(keys.Span(part.Span)) {
			b.Points += part.Points
		}
	}
	b.Missing = query.NewPartialError(gapsOf(m, only)).Missing
	return b
}

func (b *Backup) partial() error {
	if len(b.Missing) > 0 {
		return &query.PartialError{Missing: b.Missing}
	}
	return nil
}

// Backup adds a backup to those in dest, and needs the admin right. It holds every point that was acknowledged before
// the call, and none that had been removed by then. Only what has changed is stored, so after a failure, call it again.
// While declarations or the retention are in doubt after an accepted loss, it finishes as partial, and ends with a *PartialError.
//
// It runs until the context ends, or parts have been failing for Config.Timeout while no other gets on.
func (c *Client) Backup(ctx context.Context, dest Storage, options BackupOptions) (report BackupReport, err error) {
	defer func() { err = explainBackup(err) }()
	if options.Rate < 0 || options.Keep < 0 || options.ReadBackOneIn < 0 {
		return report, route.Invalid(errors.New("the rate, the number to keep and the share to read back cannot be negative"))
	}
	if options.Keep > 0 && options.ReadBackOneIn > 1 {
		return report, route.Invalid(errors.New("a backup that reads back only a share of its files removes no older one; prune with one that reads all, or with `meterline backup prune`"))
	}
	archive, err := c.withTimeout(dest).open()
	if err != nil {
		return report, err
	}
	crew, err := c.newCrew(ctx, protocol.MethodBackup, archive, options.Progress)
	if err != nil {
		return report, err
	}
	before, err := declarations{c.remote, ctx}.Get()
	if err != nil {
		return report, err
	}
	m, err := c.newManifest(ctx, before)
	if err != nil {
		return report, err
	}
	if err := c.MoveExchanges(ctx); err != nil {
		return report, err
	}
	format.Put(&m.ByMeter, backup.NewMeterParts())
	if options.ReadBackOneIn > 1 {
		format.Put(&m.Sample, backup.Sample{OneIn: options.ReadBackOneIn})
	}
	bounds, err := crew.learnRanges(ctx)
	if err != nil {
		return report, err
	}
	cuts, err := c.backupCuts(ctx)
	if err != nil {
		return report, err
	}
	task := backup.Task{Action: backup.Copy, Place: archive.Place, Partial: options.Partial, Rate: cmp.Or(options.Rate, DefaultBackupRate)}
	m.Lineage, m.Nodes, m.Starts = crew.lineage(), slices.Clone(crew.Machines), crew.starts
	if task.Base, err = archive.Begin(ctx, m, bounds, cuts...); err != nil {
		return report, err
	}
	task.Backup, task.Resumes, task.Sample = m.ID, m.Resumes, m.Sample
	if !options.OnNodes {
		crew.Do = crew.newBackReader(options.Rate).copy
	}
	filing, err := c.noteFiling(ctx, before)
	if err != nil {
		return report, err
	}
	// A delete takes the readings first, so in this order it leaves none without its exchange.
	var copied, refiled, untangled, unified int64
	if report.Moved, err = c.copyRecords(ctx, crew, task, m.MeterParts()); err == nil {
		copied, err = crew.copy(ctx, task, m.Parts)
	}
	if err == nil {
		refiled, err = c.mendRefilings(ctx, archive, m, filing)
	}
	if err == nil {
		untangled, err = c.untangleMoves(ctx, archive, m)
	}
	if err == nil {
		unified, err = c.giveOneValue(ctx, archive, m)
	}
	if report.Moved += copied + refiled + untangled + unified; err == nil {
		err = c.requireSameDeclarations(ctx, before)
	}
	if errors.Is(err, errDeclarationsChanged) {
		return c.Backup(ctx, dest, options)
	}
	if m.Lineage = crew.lineage(); err == nil {
		err = archive.Finish(ctx, m)
	}
	// Its tasks cannot tell why the place or their files have gone.
	if errors.Is(err, backup.ErrUnseen) || errors.Is(err, backup.ErrDamaged) {
		err = cmp.Or(archive.MayFinish(ctx, m.ID), err)
	}
	// Only a read in its turn mends a file, and turns pass only with a finished backup. So a repeat could meet the same damage for ever.
	if errors.Is(err, backup.ErrDamaged) && options.ReadBackOneIn > 1 {
		options.ReadBackOneIn = 0
		return c.Backup(ctx, dest, options)
	}
	if err != nil {
		return BackupReport{}, fmt.Errorf("backup %d is unfinished, so run it again: %w", m.ID.Number(), err)
	}
	report.Backup, report.Relayed = describeBackup(m, true, nil), crew.relayed.Load()
	report.ReadBackSince, _ = archive.ReadSince(ctx, m) // a failure only makes the last backup look older than it is
	if err = report.partial(); err == nil && !report.ReadBackSince.IsZero() {
		c.noteBackup(ctx, report.ReadBackSince)
	}
	if err == nil && options.Keep > 0 {
		if err = archive.Prune(ctx, m.ID, options.Keep); err != nil {
			err = fmt.Errorf("backup %d is finished, but older ones may remain: %w", report.Number, err)
		}
	}
	return report, err
}

// backupCuts gives the empty feeder parts of its own, which are copied first, unless it has no point that could move.
func (c *Client) backupCuts(ctx context.Context) (cuts []keys.Key, err error) {
	ctx, cancel := c.remote.Bounded(ctx)
	defer cancel()
	readings := read.Request{Spans: []keys.Span{keys.EmptyFeeder}, From: keys.MinTime, To: keys.MaxTime, Digest: &digest.Spec{Kind: digest.Feeders}, AwaitsSurvey: true}
	oldExchanges := read.Request{Spans: readings.Spans, From: keys.MinTime, To: keys.MaxTime, Digest: &digest.Spec{Kind: digest.ExchangePoints}}
	for _, request := range []read.Request{readings, oldExchanges} {
		if found, err := c.findsAny(ctx, request); found || err != nil {
			return []keys.Key{keys.EmptyFeeder.End}, err
		}
	}
	return nil, nil
}

func (c *Client) findsAny(ctx context.Context, request read.Request) (bool, error) {
	for {
		rows := query.ReadWhatIsLeft(ctx, c.remote, request)
		found := rows.Next()
		if err := rows.End(); !errors.Is(err, route.ErrUnavailable) || remote.Pause(ctx, err) != nil {
			return found, err
		}
	}
}

// refusedBackup is ErrInvalid in the words of package backup.
type refusedBackup struct{ error }

func (e refusedBackup) Unwrap() []error { return []error{route.ErrInvalid, e.error} }

func explainBackup(err error) error {
	if errors.Is(err, backup.ErrInvalid) {
		return refusedBackup{err}
	}
	return err
}

func (c *Client) newManifest(ctx context.Context, declarations setting.State) (*backup.Manifest, error) {
	ctx, cancel := c.remote.Bounded(ctx)
	defer cancel()
	info, err := c.foundedInfo(ctx)
	if err != nil {
		return nil, err
	}
	m := &backup.Manifest{Cluster: info.Cluster, Began: time.Now().UTC(), FeederTag: info.FeederTag, MeterTag: info.MeterTag}
	format.Put(&m.Compared, true)
	if m.Settings, err = c.settings(ctx); err != nil {
		return nil, err
	}
	if err := backUpDeclarations(declarations, m.Settings); err != nil {
		return nil, err
	}
	buckets, err := c.bucketsToBackUp(ctx)
	if buckets != "" {
		m.Settings[bucketsSetting] = buckets
	}
	return m, err
}

var backedUpSettings = []string{bucketsSetting, retentionSetting}

// settings returns those that a backup holds, as far as they are set.
func (c *Client) settings(ctx context.Context) (map[string]string, error) {
	ctx, cancel := c.remote.Bounded(ctx)
	defer cancel()
	values := map[string]string{}
	for _, name := range backedUpSettings {
		if state, err := setting.Get(ctx, c.remote.Setting(name)); err != nil {
			return nil, err
		} else if state.IsSet {
			values[name] = state.Value
		} else if name == bucketsSetting && state.IsShut() {
			values[bucketsLost] = "true"
		}
	}
	return values, nil
}

func (c *Client) foundedInfo(ctx context.Context) (Info, error) {
	info, err := c.Info(ctx)
	if err == nil && info.Cluster == "" {
		err = remote.Unavailable("node " + info.Node.Name + " belongs to no cluster yet")
	}
	return info, err
}

// ListBackups returns the backups in source, newest first. It needs no cluster.
func ListBackups(ctx context.Context, source Storage) ([]Backup, error) {
	archive, err := source.open()
	if err != nil {
		return nil, explainBackup(err)
	}
	entries, err := archive.List(ctx)
	backups := make([]Backup, len(entries))
	for i, e := range entries {
		switch m, err := archive.Manifest(ctx, e); {
		case errors.Is(err, backup.ErrDamaged):
			backups[i] = Backup{Number: e.ID.Number(), Damage: err.Error()}
		case err != nil:
			return nil, explainBackup(err)
		default:
			backups[i] = describeBackup(m, e.Finished, nil)
		}
	}
	return backups, err
}

// PruneBackups removes all but the last keep finished backups, once it has verified the last of them, which it reports.
// It also removes all that is unfinished, and reports number 0 if that was all. It is for a place that is too full to take another, and needs no cluster.
func PruneBackups(ctx context.Context, source Storage, keep int, progress func(BackupProgress)) (report BackupReport, err error) {
	defer func() { err = explainBackup(err) }()
	if keep < 1 {
		return report, route.Invalid(errors.New("the number to keep must be 1 or more"))
	}
	archive, err := source.open()
	if err != nil {
		return report, err
	}
	entries, err := archive.List(ctx)
	if err != nil {
		return report, err
	}
	last := backup.LastFinished(entries)
	if last == "" && len(entries) > 0 {
		return report, archive.PruneWithoutAdding(ctx, last, keep)
	}
	report, err = VerifyBackup(ctx, source, VerifyOptions{Number: last.Number(), Progress: progress})
	if _, partial := errors.AsType[*query.PartialError](err); partial {
		return BackupReport{}, route.Invalid(fmt.Errorf("backup %d is partial, so no older one is removed; it may lack %s", report.Number, report.Missing[0]))
	} else if err != nil {
		return report, archive.ExplainPruning(ctx, last, err)
	}
	return report, archive.PruneWithoutAdding(ctx, last, keep)
}

// VerifyOptions may be left zero.
type VerifyOptions struct {
	// Number chooses a backup. The default is the newest, which must be finished.
	Number int
	// Feeders, unless it is empty, leaves out all others.
	Feeders []plan.FeederSpan
	// Rate bounds the bytes that each node fetches in a second. The default is no bound.
	Rate     int64
	Progress func(BackupProgress)
}

// chosen is the backup that a verification or a restore reads.
type chosen struct {
	archive  *backup.Archive
	manifest *backup.Manifest
	task     backup.Task
	parts    []backup.Part
	// found covers the points that the last run has read.
	found []backup.Extent
	// exchanged are the keys of the parts in which a run with OnlyReadings has found exchanges.
	exchanged keys.Spans
}

// open checks the options, and leaves the backup to be chosen.
func (o VerifyOptions) open(source Storage) (b chosen, err error) {
	if o.Number < 0 || o.Rate < 0 {
		return b, route.Invalid(errors.New("the number and the rate cannot be negative"))
	}
	if err := (&plan.Select{Feeders: o.Feeders, All: len(o.Feeders) == 0}).Check(); err != nil {
		return b, route.Invalid(err)
	}
	if b.archive, err = source.open(); err != nil {
		return b, err
	}
	b.task = backup.Task{Place: b.archive.Place, Rate: o.Rate}
	for _, span := range o.Feeders {
		b.task.Only = append(b.task.Only, backup.Span(keys.Feeders(span.First, span.Last)))
	}
	return b, nil
}

func (o VerifyOptions) choose(ctx context.Context, source Storage) (chosen, error) {
	b, err := o.open(source)
	if err == nil {
		err = b.choose(ctx, o.Number)
	}
	return b, err
}

func (b *chosen) choose(ctx context.Context, number int) (err error) {
	if b.manifest, err = b.archive.Choose(ctx, number); err != nil {
		return err
	}
	b.task.Backup = b.manifest.ID
	b.parts = slices.DeleteFunc(slices.Clone(b.manifest.Parts), func(p backup.Part) bool { return !backup.Wanted(b.task.Only, keys.Span(p.Span)) })
	return nil
}

func (b *chosen) run(ctx context.Context, crew *backup.Crew, action backup.Action) (BackupReport, error) {
	return b.runOn(ctx, crew, action, b.parts)
}

func (b *chosen) runOn(ctx context.Context, crew *backup.Crew, action backup.Action, parts []backup.Part) (BackupReport, error) {
	b.task.Action = action
	results, err := crew.Run(ctx, b.task, parts)
	if err != nil {
		return BackupReport{}, err
	}
	b.found = nil
	report := BackupReport{Backup: describeBackup(b.manifest, true, b.task.Only)}
	report.Points = 0
	for i, result := range results {
		report.Points, report.Moved = report.Points+result.Points, report.Moved+result.Moved
		if b.found = append(b.found, result.Extents...); !result.Exchanged.IsZero() {
			b.exchanged = append(b.exchanged, keys.Span(parts[i].Span))
		}
	}
	return report, nil
}

// verifyPatience lets a verification ride out a brief failure of a folder.
const verifyPatience = 5 * time.Second

// VerifyBackup reads and checks every point, exchange and attribute of a backup on this machine, and needs no cluster.
// A sound backup that is partial ends with a *PartialError.
func VerifyBackup(ctx context.Context, source Storage, options VerifyOptions) (BackupReport, error) {
	b, err := options.choose(ctx, source)
	if err != nil {
		return BackupReport{}, explainBackup(err)
	}
	return b.verify(ctx, &backup.Crew{
		Machines: make([]string, runtime.GOMAXPROCS(0)), Patience: cmp.Or(b.archive.Place.Patience, verifyPatience), Progress: tellProgress(options.Progress),
		Do: func(ctx context.Context, _ string, task backup.Task) (backup.Result, error) {
			return new(backup.Worker).Do(ctx, task)
		},
	})
}

// VerifyBackup is the function of that name with the nodes sharing the work. It needs the admin right.
func (c *Client) VerifyBackup(ctx context.Context, source Storage, options VerifyOptions) (report BackupReport, err error) {
	b, err := options.choose(ctx, c.withTimeout(source))
	if err != nil {
		return report, explainBackup(err)
	}
	crew, err := c.newCrew(ctx, protocol.MethodBackup, b.archive, options.Progress)
	if err != nil {
		return report, explainBackup(err)
	}
	report, err = b.verify(ctx, &crew.Crew)
	report.Relayed = crew.relayed.Load()
	return report, err
}

func (b *chosen) verify(ctx context.Context, crew *backup.Crew) (report BackupReport, err error) {
	if err = b.checkRecords(ctx, *crew, b.manifest.MeterParts()...); err == nil {
		report, err = b.run(ctx, crew, backup.Check)
	}
	return report, cmp.Or(explainBackup(err), report.partial())
}

// checkRecords reads parts of exchanges or attributes whole, since a restore of any feeder needs them.
func (b *chosen) checkRecords(ctx context.Context, crew backup.Crew, parts ...backup.Part) error {
	crew.Progress = nil // which counts the parts of points
	_, err := crew.Run(ctx, backup.Task{Action: backup.Check, Place: b.task.Place, Backup: b.task.Backup, Rate: b.task.Rate}, parts)
	return err
}
