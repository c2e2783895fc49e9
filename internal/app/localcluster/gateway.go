package localcluster

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"meterline/internal/base/loopback"
	"meterline/internal/cluster"
)

// Gateway is a running `meterline gateway`, which stops with its cluster.
type Gateway struct {
	Addr, Log string
	PID       int
}

// StartGateway runs a gateway, and returns once it serves. With port zero it takes
// the one below the first node's, which no added node will want, or failing that any.
func (c *Cluster) StartGateway(ctx context.Context, port int) (Gateway, error) {
	port, err := c.gatewayPort(port)
	if err != nil {
		return Gateway{}, fmt.Errorf("the gateway cannot have its port: %w", err)
	}
	g := Gateway{Addr: c.layout.host() + ":" + strconv.Itoa(port), Log: filepath.Join(c.config.Dir, "gateway.log")}
	argv := []string{c.config.Binary, "gateway", "--addr", strings.Join(c.addrs(cluster.Voters), ","), "--listen", g.Addr}
	c.mu.Lock()
	env, i := os.Environ(), len(c.gateways)
	c.mu.Unlock()
	if i < len(c.config.GatewayCores) {
		if argv, env, err = pinned(argv, c.config.GatewayCores[i]); err != nil {
			return Gateway{}, err
		}
	}
	p, err := c.supervisor.start(append(argv, c.credentialsFlag()...), env, g.Log)
	if err != nil {
		return Gateway{}, err
	}
	c.mu.Lock()
	g.PID, c.gateways = p.pid, append(c.gateways, p)
	c.mu.Unlock()
	err = c.poll(ctx, func(ctx context.Context) error {
		if !p.alive() {
			return nil
		}
		return c.checkHealth(ctx, g.Addr)
	})
	if failure := p.failure(); failure != nil {
		err = fmt.Errorf("the gateway %w", failure)
	}
	return g, err
}

func (c *Cluster) gatewayPort(wanted int) (int, error) {
	if wanted != 0 {
		return wanted, loopback.CheckTCP(c.layout.host(), wanted)
	}
	if below := c.layout.Port - 1; below > 0 && below != lowestPort-1 && loopback.CheckTCP(c.layout.host(), below) == nil {
		return below, nil
	}
	elsewhere := layout{Host: c.layout.Host}
	err := elsewhere.findPorts()
	return elsewhere.Port, err
}

func (c *Cluster) stopGateways() {
	c.mu.Lock()
	gateways := c.gateways
	c.mu.Unlock()
	for _, p := range gateways {
		_ = c.supervisor.terminate(p) // one that had to be killed held nothing
	}
}
