package tree

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
)

// The layout is in docs/internals/formats/hints.md.
const (
	hintsMagic   = "MLHT"
	hintsVersion = 1
	hintsHeader  = len(hintsMagic) + 1

	maxStoredRoutes = 16384
	maxStoredPeers  = 32
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Hints returns what to store, and to pass in Config.Hints at the next start.
func (t *Tree) Hints() []byte {
	peers := t.knownPeers(maxStoredPeers)
	for _, addr := range t.contacts {
		if len(peers) < maxStoredPeers && !slices.Contains(peers, addr) {
			peers = append(peers, addr)
		}
	}
	slices.Sort(peers)
	stored := storedHints{Top: t.top.entries, Peers: peers, Census: t.audit.census, Home: t.Home}
	for _, r := range firstN(t.table.rows, maxStoredRoutes) {
		stored.Routes = append(stored.Routes, r.route)
	}
	b, err := stored.MarshalMsg(append([]byte(hintsMagic), hintsVersion))
	if err != nil {
		panic(fmt.Sprintf("tree: encoding hints: %v", err))
	}
	return binary.LittleEndian.AppendUint32(b, crc32.Checksum(b, castagnoli))
}

// HintsError says why Config.Hints was left out, if it was. The tree then
// starts from its seeds and seats alone.
func (t *Tree) HintsError() error { return t.hintsErr }

func (t *Tree) restore(b []byte) error {
	end := len(b) - crc32.Size
	if end < hintsHeader || string(b[:len(hintsMagic)]) != hintsMagic {
		return errors.New("stored hints are not in the hints format")
	}
	if crc32.Checksum(b[:end], castagnoli) != binary.LittleEndian.Uint32(b[end:]) {
		return errors.New("stored hints fail their checksum")
	}
	if err := format.Check("the file of hints", b[hintsHeader-1], hintsVersion); err != nil {
		return err
	}
	var stored storedHints
	if _, err := stored.UnmarshalMsg(b[hintsHeader:end]); err != nil {
		return fmt.Errorf("stored hints: %w", err)
	}
	t.learnAll(stored.Routes)
	t.table.swept = len(t.table.rows)
	t.setTop(stored.Top)
	t.audit.census, t.Home = stored.Census, stored.Home
	for _, addr := range firstN(stored.Peers, maxStoredPeers) {
		t.AddContact(addr)
	}
	return nil
}

// AddContact gives one more address to ask when nothing better is known.
func (t *Tree) AddContact(addr string) {
	if !t.HasContact(addr) {
		t.contacts = append(t.contacts, addr)
	}
}

// HasContact reports whether an address is a seed, or was remembered or added.
func (t *Tree) HasContact(addr string) bool { return slices.Contains(t.contacts, addr) }

// Knows reports whether a node is at an address that the tree has for it.
func (t *Tree) Knows(node cluster.Node) bool {
	return slices.ContainsFunc(t.Relays(), node.Is) ||
		slices.ContainsFunc(t.table.rows, func(r row) bool {
			seat, seated := r.route.SeatOn(node.Name)
			return seated && seat.Node.Is(node)
		})
}
