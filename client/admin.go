package client

import (
	"context"

	"meterline/internal/caller/admin"
)

// administration gives a Client the methods that operate a cluster.
type administration = admin.Client

// Founding, nodes and health.
//
//nolint:revive // each is described where it is declared
type (
	InitOptions   = admin.InitOptions
	Info          = admin.Info
	Status        = admin.Status
	Node          = admin.Node
	NodeState     = admin.NodeState
	NodeStatus    = admin.NodeStatus
	LeaveProgress = admin.LeaveProgress
	ForgetOptions = admin.ForgetOptions
	Vouching      = admin.Vouching
	Loss          = admin.Loss
	Aside         = admin.Aside
	Unpurged      = admin.Unpurged
	Shutdown      = admin.Shutdown
	Upgrade       = admin.Upgrade
	FinishOptions = admin.FinishOptions
)

// Ranges and the tree.
//
//nolint:revive // each is described where it is declared
type (
	Range       = admin.Range
	Seat        = admin.Seat
	Place       = admin.Place
	PlacedRange = admin.PlacedRange
	SearchPath  = admin.SearchPath
	Hop         = admin.Hop
	SurveyQuery = admin.SurveyQuery
	Survey      = admin.Survey
	RangeReport = admin.RangeReport
	RangeLoad   = admin.RangeLoad
	Load        = admin.Load
	NodeLoad    = admin.NodeLoad
	BusyRange   = admin.BusyRange
)

// Settings, and acts that take two steps.
//
//nolint:revive // each is described where it is declared
type (
	Balance   = admin.Balance
	Buckets   = admin.Buckets
	Retention = admin.Retention
	Prepared  = admin.Prepared
)

// Backups.
//
//nolint:revive // each is described where it is declared
type (
	Storage        = admin.Storage
	S3             = admin.S3
	Backup         = admin.Backup
	BackupOptions  = admin.BackupOptions
	BackupProgress = admin.BackupProgress
	BackupReport   = admin.BackupReport
	VerifyOptions  = admin.VerifyOptions
	RestoreOptions = admin.RestoreOptions
)

// The states of a node.
const (
	NodeUp       = admin.NodeUp
	NodeJoining  = admin.NodeJoining
	NodeLeaving  = admin.NodeLeaving
	NodeFull     = admin.NodeFull
	NodeOutdated = admin.NodeOutdated
	NodeSilent   = admin.NodeSilent
)

// DefaultBackupRate is the default for BackupOptions.Rate.
const DefaultBackupRate = admin.DefaultBackupRate

// Errors that refuse a backup which cannot be used, or a Prepared act whose object may have changed since.
var (
	ErrDamagedBackup    = admin.ErrDamagedBackup
	ErrUnfinishedBackup = admin.ErrUnfinishedBackup
	ErrOvertaken        = admin.ErrOvertaken
)

// FeederPlace is where a feeder's points begin.
func FeederPlace(feeder string) (Place, error) { return admin.FeederPlace(feeder) }

// MeterPlace is where a meter's points under one feeder begin.
func MeterPlace(feeder, meter string) (Place, error) { return admin.MeterPlace(feeder, meter) }

// DirectoryPlace is where the list of a meter's feeders begins.
func DirectoryPlace(meter string) (Place, error) { return admin.DirectoryPlace(meter) }

// ListBackups returns the backups in some storage. It needs no cluster.
func ListBackups(ctx context.Context, source Storage) ([]Backup, error) {
	return admin.ListBackups(ctx, source)
}

// PruneBackups removes all but the latest few. It needs no cluster.
func PruneBackups(ctx context.Context, source Storage, keep int, progress func(BackupProgress)) (BackupReport, error) {
	return admin.PruneBackups(ctx, source, keep, progress)
}

// VerifyBackup is Client.VerifyBackup with no cluster: this machine does all the reading.
func VerifyBackup(ctx context.Context, source Storage, options VerifyOptions) (BackupReport, error) {
	return admin.VerifyBackup(ctx, source, options)
}

// AsideRows streams the points of an Aside, as Rows does.
type AsideRows struct{ *admin.AsideRows }

// ReadAside reads one of Asides, leaving out any part that is damaged. Its points may since have been corrected or deleted.
func (c *Client) ReadAside(ctx context.Context, aside Aside) *AsideRows {
	return &AsideRows{c.administration.ReadAside(ctx, aside)}
}

// Columns returns the current run.
func (r *AsideRows) Columns() *Columns { return (*Columns)(r.AsideRows.Columns()) }
