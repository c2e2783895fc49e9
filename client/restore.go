package client

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"time"

	"meterline/internal/backup"
	"meterline/internal/keys"
	"meterline/internal/protocol"
	"meterline/internal/route"
	"meterline/internal/setting"
)

// RestoreOptions may be left zero.
type RestoreOptions struct {
	VerifyOptions
	// Overwrite restores into feeders that have points. The backup's values then replace those of the same keys.
	// The cluster keeps its settings, and its answers are not marked meanwhile.
	Overwrite bool
	// Partial accepts a backup with keys that were marked as possibly lost. The restore ends with a *PartialError.
	Partial bool
}

// restoringSetting names the restore that has begun and not finished, which may be repeated.
const restoringSetting, noRestore = "restoring", "none"

// Restore verifies a backup, and then writes its points to the cluster. Until then their keys are marked, as after
// a loss. An empty cluster also gets the backup's settings, unless only some feeders are restored.
// It needs the admin right. After a failure, call it again.
func (c *Client) Restore(ctx context.Context, source Storage, options RestoreOptions) (report BackupReport, err error) {
	defer func() { err = explainBackup(err) }()
	b, err := options.choose(ctx, source)
	if err != nil {
		return report, err
	}
	if missing := describeBackup(b.manifest, true, b.task.Only).Missing; len(missing) > 0 && !options.Partial {
		return report, invalid(fmt.Errorf("the backup is partial, so choose another or ask for a partial restore; it may lack %s", missing[0]))
	}
	crew, err := c.newCrew(ctx, protocol.MethodRestore, b.archive, options.Progress)
	if err != nil {
		return report, err
	}
	name := fmt.Sprintf("backup %s %.8x", b.manifest.ID, sha256.Sum256(fmt.Appendf(nil, "%q %t", options.Feeders, options.Overwrite)))
	if err := c.checkRestore(ctx, b, name, options.Overwrite); err != nil {
		return report, err
	}
	if report, err = b.run(ctx, &crew.Crew, backup.Check); err != nil {
		return report, err
	}
	if report.Points == 0 && len(options.Feeders) > 0 {
		return BackupReport{}, invalid(fmt.Errorf("backup %d has no point on those feeders", report.Number))
	}
	whole, lacking := b.coverage()
	marked := lacking
	if !options.Overwrite {
		marked = slices.Concat(whole, lacking)
	}
	if err = c.set(ctx, restoringSetting, name); err == nil {
		err = c.erase(ctx, protocol.EraseRequest{Note: "restoring " + name, Spans: marked, Mark: &protocol.RestoreMark{}})
	}
	if err == nil {
		report, err = b.run(ctx, &crew.Crew, backup.Load)
	}
	// The backup's retention could remove points that the cluster had before.
	if err == nil && len(options.Feeders) == 0 && !options.Overwrite {
		err = c.restoreSettings(ctx, b.manifest.Settings)
	}
	if err == nil {
		err = c.erase(ctx, protocol.EraseRequest{Note: "restored " + name, Spans: whole, Mark: &protocol.RestoreMark{Restored: true}})
	}
	if err == nil {
		err = c.set(ctx, restoringSetting, noRestore)
	}
	if err != nil {
		return BackupReport{}, fmt.Errorf("the restore is unfinished, so repeat it: %w", err)
	}
	report.Relayed = crew.relayed.Load()
	return report, report.partial()
}

// coverage parts the keys that a restore writes into those that the backup has whole, and those that it may lack.
// The directory is rebuilt from the points, so it is no more whole than they are.
func (b chosen) coverage() (whole, lacking keys.Spans) {
	for _, span := range b.task.Only {
		whole = append(whole, keys.Span(span))
	}
	if len(whole) == 0 {
		whole = keys.Spans{directory, keys.Space(keys.SpacePoints)}
	}
	for _, part := range b.parts {
		for _, lost := range part.Lost {
			lacking = append(lacking, whole.Within(keys.Span(lost))...)
		}
	}
	if len(lacking) > 0 {
		lacking = append(lacking, directory)
	}
	return whole.Without(lacking...), lacking
}

func (c *Client) checkRestore(ctx context.Context, b chosen, name string, overwrite bool) error {
	ctx, cancel := c.bounded(ctx)
	defer cancel()
	info, err := c.foundedInfo(ctx)
	if err != nil {
		return err
	}
	if m := b.manifest; len(b.task.Only) == 0 && (m.FeederTag != info.FeederTag || m.MeterTag != info.MeterTag) {
		return invalid(fmt.Errorf("the backup is of a cluster with other tags; found one with `meterline init --feeder-tag %s --meter-tag %s`", m.FeederTag, m.MeterTag))
	}
	if begun, err := setting.Get(ctx, settingLog{c, restoringSetting}); err != nil || overwrite || begun.Value == name {
		return err
	}
	request := route.Request{Spans: []keys.Span{keys.Space(keys.SpacePoints)}, From: keys.MinTime, To: keys.MaxTime}
	if len(b.task.Only) > 0 {
		request.Spans = nil
	}
	for _, span := range b.task.Only {
		request.Spans = append(request.Spans, keys.Span(span))
	}
	rows := c.readWhatIsLeft(ctx, request)
	defer rows.Close()
	if rows.Next() {
		return invalid(fmt.Errorf("the cluster already has points on feeder %q; restore into a new cluster, or ask to overwrite them", rows.Columns().Feeder))
	}
	return rows.end()
}

func (c *Client) set(ctx context.Context, name, value string) error {
	ctx, cancel := c.bounded(ctx)
	defer cancel()
	return setting.Set(ctx, settingLog{c, name}, value)
}

// restoreSettings gives the cluster those that it has not been given.
func (c *Client) restoreSettings(ctx context.Context, settings map[string]string) (err error) {
	own, err := c.settings(ctx)
	if err != nil {
		return err
	}
	maps.DeleteFunc(settings, func(name, _ string) bool { return own[name] != "" })
	if value, ok := settings[bucketsSetting]; ok {
		err = c.set(ctx, bucketsSetting, value)
	}
	if value, ok := settings[retentionSetting]; value == lostRetention && err == nil {
		err = c.set(ctx, retentionSetting, value)
	} else if ok && err == nil {
		period, parseErr := time.ParseDuration(value)
		if parseErr != nil {
			return parseErr
		}
		err = c.SetRetention(ctx, period)
	}
	return err
}
