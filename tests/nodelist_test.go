package tests

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"meterline/client"
)

func TestNodeListShowsEveryNodeThroughFaults(t *testing.T) {
	c := startCluster(t, setup{nodes: 7, zones: 3})
	awaitStates := func(want map[*node]client.NodeState) {
		t.Helper()
		eventually(t, "the list of nodes", func() error {
			via := c.running()[len(c.running())-1]
			var nodes []client.NodeStatus
			answer := via.get("/v1/nodes")
			err := errors.Join(answer.is(http.StatusOK), json.Unmarshal([]byte(answer.text), &nodes))
			if err != nil || len(nodes) != len(c.nodes) {
				return fmt.Errorf("%s: %w", answer.text, err)
			}
			table := meterline(t, "node", "list", "--addr", via.addr)
			for i, got := range nodes {
				n, state := c.nodes[i], want[c.nodes[i]]
				described := got.Version != "" && got.FreeBytes > 0 && got.TotalBytes >= got.FreeBytes
				row := strings.Join([]string{n.name, n.addr, fmt.Sprint("zone", i%3)}, " ")
				err = errors.Join(err,
					expect(got.Name == n.name && got.Zone == fmt.Sprint("zone", i%3) && described == n.running(), "%+v", got),
					expect(got.State == state || state == "" && got.State == client.NodeUp, "%+v", got),
					expect(strings.Contains(strings.Join(strings.Fields(table.text), " "), row), "%v", table))
			}
			return err
		})
	}
	awaitStates(nil)
	seats := c.settle()[0].seats
	kill(seats[0])
	seats[1].pause()
	awaitStates(map[*node]client.NodeState{seats[0]: client.NodeSilent, seats[1]: client.NodeSilent})
	seats[0].start()
	seats[1].resume()
	awaitStates(nil)
	c.awaitHealthy()
	check(t, c.command("node", "leave", seats[2].name).is(0))
	nodes, err := c.connect(seats[2]).Nodes(t.Context())
	check(t, err)
	for _, got := range nodes {
		check(t, expect((got.State == client.NodeLeaving) == (got.Name == seats[2].name) && len(nodes) == 7, "%+v", nodes))
	}
}
