package node

import (
	"fmt"
	"hash/crc32"
	"strings"

	"meterline/internal/cluster"
	"meterline/internal/cluster/lineage"
	"meterline/internal/storage/vfs"
)

// history is the node's lineage: that of the root range, which every envelope passes on. Seats guard
// their own ranges. This keeps a copy's hints and clients from nodes that share no range with it.
type history struct {
	line   lineage.Line
	herald lineage.Herald
}

// isKin reports whether an envelope comes from this history of the cluster.
func (n *Node) isKin(e *Envelope) bool {
	verdict := n.history.herald.Judge(n.now, n.history.line, e.Lineage)
	switch from := e.Header.From; verdict {
	case lineage.Unknown:
		n.post.parcelFor(cluster.Node{Addr: from.Addr}, false)
		return false
	case lineage.Diverged:
		n.warnRarely("turning away a node of another copy of this cluster; "+lineage.Advice, "node", from.Name, "address", from.Addr)
		return false
	}
	return n.settings.ID == "" || n.isWelcome(e, verdict)
}

// follow takes the lineage of a peer that knows this start.
func (n *Node) follow(e *Envelope) {
	if n.setLineage(n.history.line.Advance(e.Lineage)); e.Rooted && e.Lineage.Head == n.history.line.Head() {
		n.Seats.NoteRooted()
	}
}

// followRoot takes the lineage of this node's own seat in the root range, which outranks what it has heard.
func (n *Node) followRoot() {
	own := n.Seats.Lineage(cluster.RootRange)
	if line := n.history.line; line.Judge(own.Mark()) == lineage.Diverged {
		n.setLineage(own)
	} else {
		n.setLineage(line.Advance(own.Mark()))
	}
}

func (n *Node) setLineage(line lineage.Line) {
	if old := n.history.line; line.At != old.At || line.Head() != old.Head() {
		n.history.line = line
		n.announce()
	}
}

// Lineage returns the history that the node belongs to.
func (n *Node) Lineage() lineage.Line { return n.history.line }

// SaveLineage stores a result of Lineage for the next start. Any goroutine may call it.
func (n *Node) SaveLineage(line lineage.Line) error {
	return vfs.WriteAtomic(n.disk, lineageFile, []byte(sealLineage(line.String())))
}

func sealLineage(text string) string {
	return fmt.Sprintf("%s %08x\n", text, crc32.ChecksumIEEE([]byte(text)))
}

// loadLineage takes a missing or damaged file for a line that knows nothing, which the node's peers make up for.
func loadLineage(disk vfs.FS) (line lineage.Line) {
	data, _ := vfs.ReadFile(disk, lineageFile)
	if text, _, _ := strings.Cut(string(data), " "); sealLineage(text) == string(data) {
		line, _ = lineage.Parse(text)
	}
	return line
}
