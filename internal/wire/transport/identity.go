package transport

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"

	"meterline/internal/base/format"
	"meterline/internal/cluster/lineage"
)

const (
	clusterHeader = "Meterline-Cluster"
	lineageHeader = "Meterline-Lineage"
)

// ErrForeign marks a node of another cluster, or of a copy of this one, at the address that was dialled. It implies ErrNotSent.
var ErrForeign = errors.New("a node of another cluster is at this address")

// ErrBehind is from a node of the cluster that runs, but takes no calls.
var ErrBehind = errors.New("the node has yet to hear of the cluster's latest recovery; if the cluster was restored, start this client again")

// identity is what each side says of itself when a connection opens, since an address proves nothing.
// Its parts are empty until they are known.
type identity struct{ cluster, lineage string }

func identityIn(h http.Header) identity { return identity{h.Get(clusterHeader), h.Get(lineageHeader)} }

func (id identity) addTo(h http.Header) {
	if id.cluster != "" {
		h.Set(clusterHeader, id.cluster)
	}
	if id.lineage != "" {
		h.Set(lineageHeader, id.lineage)
	}
}

// Member is a process's tie to one history of one cluster. A nil Member belongs nowhere, and refuses nobody.
type Member struct {
	// refused hears of each stranger. It is nil in a client, which takes its cluster from the nodes that it meets.
	refused func(error)

	spoken format.Span
	// reached is a format.Version: the cluster's, or zero.
	reached atomic.Uint32
	// told is the latest that other nodes have given to a node's own calls. The node itself goes by its envelopes.
	told atomic.Uint32

	mu   sync.Mutex
	self identity
	line lineage.Line
	// era ends when the line takes a new branch. Whoever was kin before may not be then, so calls must dial again.
	era    context.Context
	endEra context.CancelFunc
}

// NewMember returns the Member of a node, which changes only by Set, or with nil that of a client.
func NewMember(refused func(error)) *Member {
	m := &Member{refused: refused, spoken: format.Spoken()}
	m.era, m.endEra = context.WithCancel(context.Background())
	return m
}

// Set gives a node's cluster and lineage.
func (m *Member) Set(cluster string, line lineage.Line) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.set(cluster, line)
}

func (m *Member) set(cluster string, line lineage.Line) {
	if m.line.At != 0 && line.Head() != m.line.Head() {
		m.endEra()
		m.era, m.endEra = context.WithCancel(context.Background())
	}
	if m.self, m.line = (identity{cluster: cluster}), line; line.At != 0 {
		m.self.lineage = line.String()
	}
}

// Cluster returns the cluster's id, which is empty until there is one.
func (m *Member) Cluster() string { return m.identity().cluster }

// Line returns the lineage.
func (m *Member) Line() lineage.Line {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.line
}

func (m *Member) isClient() bool { return m.refused == nil }

func (m *Member) identity() identity {
	if m == nil {
		return identity{}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.self
}

// recognize fails if the other side of a new connection is foreign. The verdict holds until the context ends.
func (m *Member) recognize(other identity) (context.Context, error) {
	if m == nil {
		return context.Background(), nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	theirs, err := lineage.Parse(other.lineage)
	switch {
	case err != nil || other.cluster == "":
	case m.self.cluster != "" && other.cluster != m.self.cluster:
		err = fmt.Errorf("cluster %s is not cluster %s", other.cluster, m.self.cluster)
	case m.line.Judge(theirs.Mark()) == lineage.Diverged:
		err = fmt.Errorf("the two are copies of cluster %s with different histories; %s", other.cluster, lineage.Advice)
	case m.isClient():
		m.set(other.cluster, m.line.Advance(theirs.Mark()))
	}
	if err != nil && m.isClient() {
		err = fmt.Errorf("%w; a client keeps to the one that it was given or met first, so after a new founding or a restore, start it again", err)
	} else if err != nil {
		m.refused(err)
	}
	return m.era, err
}

// isAheadOf reports whether the other side is on a branch that is known here to have ended. A sound node
// hears of the next within a moment. One that was restored with all its peers would serve the past meanwhile.
func (m *Member) isAheadOf(other identity) bool {
	theirs, _ := lineage.Parse(other.lineage)
	if m == nil || theirs.At == 0 {
		return false
	}
	line := m.Line()
	return line.At != 0 && line.Head() != theirs.Head() && line.Judge(theirs.Mark()) == lineage.Kin
}

// NamesCluster reports whether a request says which cluster it is for. The server refuses one that names another.
func NamesCluster(h http.Header) bool { return h.Get(clusterHeader) != "" }

// checkNamed fails if an HTTP request names a cluster, and that is not the node's.
func (m *Member) checkNamed(h http.Header) error {
	if named := h.Get(clusterHeader); named != "" && named != m.Cluster() {
		return fmt.Errorf("the request is for cluster %s, and this node does not belong to it", named)
	}
	return nil
}
