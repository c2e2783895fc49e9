package node

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"

	"meterline/internal/base/format"
	"meterline/internal/node/replica"
	"meterline/internal/storage/vfs"
	"meterline/internal/storage/wal"
)

// A folder whose stamps show it to be a copy may be old, and its original may still run. So it counts as a lost disk,
// and serves nobody, until its peers clear it or an operator says what it is. replica/copied.go has the seats' part.
type custody struct {
	// alone means a copy, or an exposed clone, that has heard from no node but such copies. It then only greets, so copies start nothing among themselves.
	alone bool
	// own means that the files are those that the node wrote, or that its peers have cleared them all.
	own      atomic.Bool
	stamping sync.Mutex
	// inherited, under stamping, means that the stamps are still those that came with a copy.
	inherited bool
}

// isCopy reports whether the node must turn clients away, since its peers have cleared nothing in its copied folder.
func (n *Node) isCopy() bool { return n.alone || n.Seats.HasCopies() && !n.Seats.ClearedAny() }

// CopyProblem says what is wrong with a folder that has yet to be cleared in full, and what to do. Otherwise it is empty.
func (n *Node) CopyProblem() string {
	switch {
	case n.exposure != nil:
		return n.exposure.problem()
	case n.alone:
		return "runs on a copied or restored folder, and serves nobody until its peers clear it; if they have their own folders, start them, and name one in --join. Otherwise " + replica.CopyAdvice
	case n.Seats.HasCopies():
		return "runs on a copied or restored folder, which counts as a lost disk until its peers clear it. If too few of them are left, " + replica.CopyAdvice
	}
	return ""
}

// noteCompany ends a copy's isolation, if a welcome envelope comes from its cluster and is meant for it.
func (n *Node) noteCompany(e *Envelope) {
	if n.exposure != nil && e.Untried {
		return // it may be a clone too, and not know yet
	}
	if n.alone && !e.Alone && e.Cluster == n.settings.ID && (!n.relocated || n.isIntroduced(e.Header.From)) {
		n.alone, n.led = false, true
	}
}

// mayCall keeps a copy that was started elsewhere from calling at the addresses that it remembers.
// A drill would otherwise be cleared in place of a node that is down, and pass its writes and deletes on to the original.
func (n *Node) mayCall(p *parcel) bool {
	return !n.relocated || p.envelope.Greeting != nil && (p.to.Name == "" || n.isIntroduced(p.to))
}

func (n *Node) tickCustody() {
	switch {
	case n.own.Load() && !n.alone:
	case !n.alone && n.Seats.Adopt():
		n.own.Store(true)
		n.logger.Info("its peers have cleared this node's copied folder")
	case n.now-n.startedAt > 2*seekEvery && n.now >= n.warnAt && n.CopyProblem() != "":
		n.warnRarely("this node " + n.CopyProblem())
	}
}

// OwnsFolder reports whether RenewStamps would do anything. Any goroutine may call it.
func (n *Node) OwnsFolder() bool { return n.own.Load() }

var errRestoredInUse = errors.New("a copy was put into the folder while it was in use")

// RenewStamps lets a later start notice a restore of any earlier copy. It leaves a folder that
// has yet to be cleared as it is. Any goroutine may call it, once the node has joined a cluster.
func (n *Node) RenewStamps() error {
	if !n.own.Load() {
		return nil
	}
	n.stamping.Lock()
	defer n.stamping.Unlock()
	disk := listingOnce{n.disk, map[string][]string{}}
	foreign, err := copyID(disk, identity{})
	if err = errors.Join(err, n.CheckFolder()); err != nil {
		return err
	} else if foreign != 0 && !n.inherited {
		return errRestoredInUse // the next start must find those stamps
	}
	err = renewStamps(disk)
	n.inherited = n.inherited && err != nil
	return err
}

func readJoined(disk vfs.FS) (identity, error) {
	stored, err := readIdentity(disk, format.Latest)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("it is not the folder of a node that has joined a cluster: %w", err)
	}
	return stored, err
}

// IsCopy reports whether a node would take a folder for a copy.
func IsCopy(disk vfs.FS) (bool, error) {
	stored, err := readJoined(disk)
	if err != nil {
		return false, err
	}
	id, err := copyID(disk, stored)
	return id != 0, err
}

// Moved takes an operator's word that a copied folder replaces its original. An old one may lack
// what the node acknowledged, so it goes on counting as a lost disk, but one that a loss can be accepted with.
func Moved(disk vfs.FS, old bool) error {
	stored, err := readJoined(disk)
	for _, dir := range ownedDirs {
		if err == nil {
			err = checkOwner(disk, dir, stored.Cluster)
		}
	}
	if err == nil {
		err = claimDirs(disk, stored.Cluster)
	}
	if err == nil && old {
		err = wal.NoteDamage(disk, logDir)
	}
	if err != nil {
		return err
	}
	return renewStamps(disk)
}

// Separate gives a copied folder to a cluster of its own, and returns that cluster's id.
// The id follows from the old one and the label, so the folders of one copy need not meet to agree.
// If the folder already has the label, nothing changes.
func Separate(disk vfs.FS, label string) (id string, changed bool, err error) {
	stored, err := readJoined(disk)
	if err != nil || stored.SeparatedAs == label {
		return stored.Cluster, false, err
	}
	sum := sha256.Sum256([]byte(stored.Cluster + "/" + label))
	id = fmt.Sprintf("%x", sum[:8])
	for _, dir := range ownedDirs {
		// An earlier try may have been cut short.
		if err := checkOwner(disk, dir, stored.Cluster, id); err != nil {
			return "", false, err
		}
	}
	// The copy's root range may end before what this node has heard of it.
	if err := disk.Remove(lineageFile); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", false, err
	}
	stored.Cluster, stored.SeparatedAs = id, label
	// The id goes before the stamps, or a crash could leave a copy that passes for its original.
	if err := stored.save(disk); err != nil {
		return "", false, err
	}
	return id, true, renewStamps(disk)
}

// IdentityFiles gives patterns for all that Moved and Separate may make in a folder.
func IdentityFiles() []string {
	return []string{identityFile, logDir, logDir + "/*", storeDir, storeDir + "/" + ownerPrefix + "*", storeDir + "/" + stampPrefix + "*"}
}
