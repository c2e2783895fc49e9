package node

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/storage/vfs"
	"meterline/internal/storage/wal"
)

// The files and folders of a node's folder.
const (
	identityFile = "identity.json"
	hintsFile    = "hints"
	lineageFile  = "lineage"
	countFile    = "count"
	leavingFile  = "leaving"
	logDir       = "log"
	storeDir     = "points"

	// firstStamped is the first format whose folders have stamps.
	firstStamped = 3
)

// identity ties a folder to one name in one cluster. It is written on joining, when the version rises, and by Separate.
type identity struct {
	// Format is the cluster's version, and stands for the whole folder. Every release reads it first, so an earlier one names it, whatever else has changed.
	Format         format.Version `json:"format"`
	Name           string         `json:"name"`
	Cluster        string         `json:"cluster"`
	FeederTag      string         `json:"feeder_tag"`
	MeterTag       string         `json:"meter_tag"`
	SkipsDirectory bool           `json:"skips_directory,omitzero"`
	GuardsBuckets  bool           `json:"guards_buckets,omitzero"`
	GuardsOrgs     bool           `json:"guards_orgs,omitzero"`
	// SeparatedAs is the label given to Separate, if any.
	SeparatedAs string `json:"separated_as,omitempty"`
	// SeparatedAt is only in format 2, whose checksum covers it.
	SeparatedAt string `json:"separated_at,omitempty"`
	// Checksum is the CRC-32 of the rest. Format 1 may have none.
	Checksum *uint32 `json:"checksum,omitempty"`
}

func (id identity) checksum() uint32 {
	// The fields are listed, so that adding one leaves the sums of older files right.
	return crc32.ChecksumIEEE(fmt.Appendf(nil, "%q %q %q %q %t %t %t %q%s",
		id.Name, id.Cluster, id.FeederTag, id.MeterTag, id.SkipsDirectory, id.GuardsBuckets, id.GuardsOrgs, id.SeparatedAs, id.SeparatedAt))
}

func readIdentity(disk vfs.FS, latest format.Version) (id identity, err error) {
	data, err := vfs.ReadFile(disk, identityFile)
	if err == nil {
		err = json.Unmarshal(data, &id)
	}
	// A newer format may not decode as this one, so its number comes first.
	if id.Format != 0 || err == nil {
		err = cmp.Or(format.CheckUpTo("the folder", id.Format, latest), err)
	}
	if err == nil && (id.Checksum == nil && id.Format > 1 || id.Checksum != nil && *id.Checksum != id.checksum()) {
		err = errors.New("it is damaged or was edited; put back a copy of this node's own, or empty the folder to join as a new disk")
	}
	return id, err
}

// UnconvertedError says that the folder is as an earlier release left it, and that Config.KeepFormat is set.
type UnconvertedError struct {
	Placement
	// Separated means that the folder was once given to a cluster of its own.
	Separated bool
}

func (UnconvertedError) Error() string { return "the folder is that of an earlier release" }

// convert marks the folder as this release's, before anything is written that an earlier one might misread, and stamps it unless it is a copy.
func (n *Node) convert(keepFormat bool) error {
	id, err := readIdentity(n.disk, n.versions.spoken.Latest)
	earliest := n.versions.spoken.Earliest
	switch {
	case err != nil:
	case id.Format < earliest && keepFormat:
		err = UnconvertedError{n.Placement(), id.SeparatedAs != ""}
	case n.OwnsFolder():
		err = stampDirs(n.disk, id.Cluster)
	default:
		err = claimDirs(n.disk, id.Cluster)
	}
	if err != nil {
		return err
	}
	return n.storeVersion(earliest)
}

// inspectFolder returns the folder's copyID, once no other folder shares a file that the node appends to.
func (n *Node) inspectFolder() (uint64, error) {
	if n.settings.ID == "" {
		return 0, nil
	}
	id, err := readIdentity(n.disk, n.versions.spoken.Latest)
	if err != nil {
		return 0, err
	}
	n.versions.stored.set(id.Format)
	copied, err := copyID(n.disk, id)
	if err != nil {
		return 0, err
	}
	// A full disk stops no original.
	if err = unshare(n.disk); copied == 0 && vfs.Full(err) {
		err = nil
	}
	return copied, err
}

// loadIdentity settles the node's name: the stored one, else the one given, else its address.
func loadIdentity(disk vfs.FS, self *cluster.Node, latest format.Version) (cluster.Settings, error) {
	id, err := readIdentity(disk, latest)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		self.Name = cmp.Or(self.Name, self.Addr)
		return cluster.Settings{}, nil
	case err != nil:
		return cluster.Settings{}, fmt.Errorf("reading %s: %w", identityFile, err)
	case self.Name != "" && self.Name != id.Name:
		return cluster.Settings{}, fmt.Errorf("the folder belongs to node %q, not %q", id.Name, self.Name)
	}
	self.Name = id.Name
	return cluster.Settings{ID: id.Cluster, FeederTag: id.FeederTag, MeterTag: id.MeterTag, GuardsBuckets: id.GuardsBuckets, GuardsOrgs: id.GuardsOrgs, SkipsDirectory: id.SkipsDirectory, SeparatedAs: id.SeparatedAs}, nil
}

// checkOwnership refuses data that belongs to another cluster, or to no known one. Every cluster has the
// same first ranges, so the node would offer them to whichever it joined.
func (n *Node) checkOwnership() error {
	seated := slices.ContainsFunc(n.Log.Groups(), func(g *wal.Group) bool { return len(g.Meta()) > 0 })
	if n.settings.ID == "" && (seated || len(n.Stores.Stores()) > 0) {
		return fmt.Errorf("the folder holds data but no %s, which says whose it is; put that file back, or empty the folder to join as a new disk", identityFile)
	}
	if seated {
		if err := checkOwner(n.disk, logDir, n.settings.ID); err != nil {
			return err
		}
	}
	if len(n.Stores.Stores()) > 0 {
		return checkOwner(n.disk, storeDir, n.settings.ID)
	}
	return nil
}

// saveIdentity makes the stamps first, so that no crash leaves this format without them.
func saveIdentity(disk vfs.FS, name string, settings cluster.Settings, version format.Version) error {
	if err := stampDirs(disk, settings.ID); err != nil {
		return err
	}
	return identity{
		Format: version, Name: name, Cluster: settings.ID, FeederTag: settings.FeederTag, MeterTag: settings.MeterTag,
		SkipsDirectory: settings.SkipsDirectory,
		GuardsBuckets:  settings.GuardsBuckets,
		GuardsOrgs:     settings.GuardsOrgs,
		SeparatedAs:    settings.SeparatedAs,
	}.save(disk)
}

func stampDirs(disk vfs.FS, cluster string) error {
	if err := claimDirs(disk, cluster); err != nil {
		return err
	}
	return renewStamps(disk)
}

func (id identity) save(disk vfs.FS) error {
	id.SeparatedAt = ""
	id.Format, id.Checksum = max(id.Format, format.First), new(id.checksum())
	data, err := json.MarshalIndent(id, "", "  ")
	if err == nil {
		err = claimDirs(disk, id.Cluster)
	}
	if err != nil {
		return err
	}
	return vfs.WriteAtomic(disk, identityFile, append(data, '\n'))
}

// CheckFolder fails if the folder of a node that has joined is gone. Files that are
// deleted while open can still be written and synced, so nothing else would show it.
// Any goroutine may call it.
func (n *Node) CheckFolder() error {
	file, err := n.disk.Open(identityFile)
	if err == nil {
		_ = file.Close() // Nothing was written through it.
	} else if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the folder was emptied while in use: %w", err)
	} else if errors.Is(err, vfs.ErrMoved) {
		return err
	}
	return nil
}

// SaveHints stores the result of Hints for the next start. Any goroutine may call it.
func (n *Node) SaveHints(hints []byte) error { return vfs.WriteAtomic(n.disk, hintsFile, hints) }
