package localcluster

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"strconv"
	"sync/atomic"

	"meterline/internal/base/format"
	"meterline/internal/base/loopback"
	"meterline/internal/cluster"
	"meterline/internal/storage/vfs"
)

const (
	layoutFile    = "cluster.json"
	layoutVersion = 1

	// Free ports are sought below those that kernels give to outgoing
	// connections, one of which could take the port of a node that is down.
	// They lie above 10080, the last on which browsers refuse to open the console.
	lowestPort, ephemeralPorts = 10081, 32768
	// sparePorts are left free above a new cluster, for Add.
	sparePorts = 16
)

// layout is what must stay the same when a folder is reopened: nodes are named by their addresses.
type layout struct {
	Version int    `json:"version"`
	Nodes   int    `json:"nodes"`
	Host    string `json:"host,omitempty"`
	Port    int    `json:"port"`
	Zones   int    `json:"zones"`
	Founded bool   `json:"founded"`
}

func (l *layout) host() string { return cmp.Or(l.Host, loopback.Host) }

func (l *layout) addr(node int) string { return l.host() + ":" + strconv.Itoa(l.Port+node) }

// planLayout squares the config with what the folder already holds.
func planLayout(dir vfs.FS, config Config) (layout, error) {
	l := layout{Version: layoutVersion, Host: config.Host, Port: config.Port, Zones: config.Zones}
	switch stored, err := vfs.ReadFile(dir, layoutFile); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return l, err
	case json.Unmarshal(stored, &l) != nil && l.Version == layoutVersion:
		return l, fmt.Errorf("%s in %s is damaged", layoutFile, config.Dir)
	case l.Version != layoutVersion:
		return l, format.Check(filepath.Join(config.Dir, layoutFile), l.Version, layoutVersion)
	case config.Port != 0 && config.Port != l.Port:
		return l, fmt.Errorf("the cluster in %s was made on port %d and must be reopened there, not on %d", config.Dir, l.Port, config.Port)
	}
	if config.Nodes != 0 && config.Nodes < cluster.Voters {
		return l, fmt.Errorf("a cluster needs at least %d nodes, not %d", cluster.Voters, config.Nodes)
	}
	l.Nodes = max(l.Nodes, config.Nodes, cluster.Voters)
	if l.Port == 0 {
		return l, l.findPorts()
	}
	return l, l.checkPorts(0, l.Nodes)
}

// Ports look free until their nodes listen. So a process offers them in turn,
// and starts at random, so that it seldom collides with another process.
var portOffset, portsOffered = rand.IntN(ephemeralPorts), atomic.Int64{}

func (l *layout) findPorts() error {
	const attempts = 100
	count := l.Nodes + sparePorts
	choices := ephemeralPorts - lowestPort - count
	for i := 0; i < attempts && choices > 0; i++ {
		l.Port = lowestPort + (portOffset+int(portsOffered.Add(int64(count)))-count)%choices
		if l.checkPorts(0, count) == nil {
			return nil
		}
	}
	return fmt.Errorf("found no %d free ports in a row", count)
}

// checkPorts also keeps us from mistaking another cluster's nodes for our own.
func (l *layout) checkPorts(first, end int) error {
	for node := first; node < end; node++ {
		if err := loopback.CheckTCP(l.host(), l.Port+node); err != nil {
			return fmt.Errorf("node %d cannot have its port: %w", node, err)
		}
	}
	return nil
}

func (l *layout) save(dir vfs.FS) error {
	encoded, err := json.Marshal(l)
	if err != nil {
		return err
	}
	return vfs.WriteAtomic(dir, layoutFile, append(encoded, '\n'))
}
