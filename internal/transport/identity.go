package transport

import (
	"errors"
	"fmt"
	"net/http"
	"sync"
)

const (
	clusterHeader = "Meterline-Cluster"
	lineageHeader = "Meterline-Lineage"
)

// ErrForeign marks a node of another cluster at the address that was dialled. It implies ErrNotSent.
var ErrForeign = errors.New("a node of another cluster is at this address")

// Identity is what each side says of itself when a connection opens, since an address proves nothing.
type Identity struct {
	// Cluster is empty on a node that has joined none, and on a client that has met none.
	Cluster string
	// Lineage tells apart the copies of one cluster. Only a Member reads it.
	Lineage string
}

func identityIn(h http.Header) Identity { return Identity{h.Get(clusterHeader), h.Get(lineageHeader)} }

func (id Identity) addTo(h http.Header) {
	if id.Cluster != "" {
		h.Set(clusterHeader, id.Cluster)
	}
	if id.Lineage != "" {
		h.Set(lineageHeader, id.Lineage)
	}
}

// Check fails if the two belong to different clusters.
func (id Identity) Check(other Identity) error {
	if id.Cluster != "" && other.Cluster != "" && id.Cluster != other.Cluster {
		return fmt.Errorf("cluster %s is not cluster %s", other.Cluster, id.Cluster)
	}
	return nil
}

// Member is a process's tie to one cluster. It must be safe for concurrent use.
type Member interface {
	Identity() Identity
	// Recognize fails if the other side of a new connection is foreign.
	Recognize(other Identity) error
}

// firstMet belongs to the first cluster that it meets, for good.
type firstMet struct {
	mu  sync.Mutex
	met Identity
}

func (f *firstMet) Identity() Identity {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.met
}

func (f *firstMet) Recognize(other Identity) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.met.Cluster == "" {
		f.met.Cluster = other.Cluster
	}
	if err := f.met.Check(other); err != nil {
		return fmt.Errorf("%w, which this client met first; after a new founding or a restore, start the client again", err)
	}
	return nil
}

// identity and recognize treat a nil Member as one that belongs nowhere.
func (s Security) identity() Identity {
	if s.Member == nil {
		return Identity{}
	}
	return s.Member.Identity()
}

func (s Security) recognize(other Identity) error {
	if s.Member == nil {
		return nil
	}
	return s.Member.Recognize(other)
}
