package store

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"meterline/internal/points/block"
)

// Options tune an Engine. Zero values mean the defaults; small ones suit tests.
type Options struct {
	// BlockPoints is the most points that are put into a new block. Files of under a week get half as many.
	BlockPoints int
	// PageBytes is the unit in which a segment file is indexed and checked.
	PageBytes int
	// FileBytes is the size after which a merge goes on to a new file, at the next series.
	FileBytes int64
	// GatherAges is for how many calls of Age deletions gather, if they have more than FileBytes rewritten.
	GatherAges int
	// PieceBytes is the size at which a scan ends a piece.
	PieceBytes int
	// ReachBytes is how much it looks through before it ends one anyway, perhaps empty.
	// Only between pieces can a scan yield its core, answer, or be cancelled.
	ReachBytes int
	// FillBytes is how much a Filler takes before it makes it durable. It also sizes the windows in which a copy is sent.
	FillBytes int64
	// StepPoints bounds the work of one call to Compact, or to Scrub on a small disk.
	StepPoints int
	// OpenFiles is how many segment files stay open and mapped. Running scans may hold more.
	OpenFiles int
	// IndexBytes bounds the memory of files' indexes. Running scans may hold more.
	IndexBytes int64
	// ShareAfter is how many scans of one recent window, between two calls of Age, get it an excerpt.
	ShareAfter int
	// ExcerptBytes bounds the memory of all excerpts.
	ExcerptBytes int64
	// InheritedBytes bounds the memory of the series that all heads know from their predecessors.
	InheritedBytes int64
	// BorrowedBytes is how much more they may know, which then counts in HeadBytes, as it would once they had met those series again.
	BorrowedBytes int64
	// ChangeBytes bounds the latest batches that are kept for clients who follow. The stores that are most written keep as much again.
	ChangeBytes int64
	// DeferredPoints bounds those that wait for a Feed. With zero, none do.
	DeferredPoints int
	// SlicePoints and TilePoints are the least that a series has in one slice, on a keeper by time and on one in tiles.
	SlicePoints, TilePoints int
	// TiledSeries is the least number of series for which a file is tiled.
	TiledSeries int
	// withoutFigures has a test write files as releases before 0.6.0 did.
	withoutFigures bool
	// GiveWay, if set, is called often during flushes and compaction, and may let more urgent work run.
	GiveWay func()
	// Go, if set, starts work beside the caller, so that a write can leave a read that hangs behind.
	Go func(work func())
	// OnDamage, if set, is told the name of a file in which a read has found new damage.
	OnDamage func(name string)
	// Tiers says how much time one file spans, by age.
	Tiers []Tier
}

// Tier cuts time into aligned windows of one Width, for data that is at least
// Age away from the store's present. Each Width is a multiple of the one before.
type Tier struct {
	Width, Age time.Duration
}

const day = 24 * time.Hour

var defaultTiers = []Tier{
	{time.Hour, 0},
	{6 * time.Hour, day},
	{2 * day, 2 * day},
	{16 * day, 4 * day},
	{128 * day, 128 * day},
	{1024 * day, 1024 * day},
}

func (o Options) withDefaults() (Options, error) {
	o.BlockPoints = cmp.Or(o.BlockPoints, block.MaxPoints)
	o.PageBytes = cmp.Or(o.PageBytes, 4<<10)
	o.FileBytes = cmp.Or(o.FileBytes, groupBytes)
	o.GatherAges = cmp.Or(o.GatherAges, int(gatherFor/AgeEvery))
	o.PieceBytes = cmp.Or(o.PieceBytes, 256<<10)
	o.ReachBytes = cmp.Or(o.ReachBytes, 8<<20)
	o.FillBytes = cmp.Or(o.FillBytes, groupBytes)
	o.StepPoints = cmp.Or(o.StepPoints, 4<<20)
	o.OpenFiles = cmp.Or(o.OpenFiles, 4096)
	o.IndexBytes = cmp.Or(o.IndexBytes, 128<<20)
	o.ShareAfter = cmp.Or(o.ShareAfter, 4)
	o.ExcerptBytes = cmp.Or(o.ExcerptBytes, 64<<20)
	o.InheritedBytes = cmp.Or(o.InheritedBytes, 256<<20)
	o.ChangeBytes = cmp.Or(o.ChangeBytes, 32<<20)
	o.SlicePoints = cmp.Or(o.SlicePoints, 256)
	o.TilePoints = cmp.Or(o.TilePoints, 1800)
	o.TiledSeries = cmp.Or(o.TiledSeries, 8)
	if len(o.Tiers) == 0 {
		o.Tiers = defaultTiers
	}
	if min(o.BlockPoints, o.PageBytes, int(o.FileBytes), o.GatherAges, o.PieceBytes, o.ReachBytes, int(o.FillBytes), o.StepPoints, o.OpenFiles, int(o.IndexBytes), o.ShareAfter, int(o.ExcerptBytes), int(o.InheritedBytes), int(o.ChangeBytes), o.SlicePoints, o.TilePoints) < 0 {
		return o, errors.New("store options must not be negative")
	}
	if o.BlockPoints > block.MaxPoints {
		return o, fmt.Errorf("a block holds at most %d points, not %d", block.MaxPoints, o.BlockPoints)
	}
	previous := Tier{Width: 1}
	for _, tier := range o.Tiers {
		if tier.Width <= 0 || tier.Width%previous.Width != 0 || tier.Age < previous.Age {
			return o, fmt.Errorf("tier %v does not nest over %v", tier, previous)
		}
		previous = tier
	}
	return o, nil
}
