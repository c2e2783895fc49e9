package tests

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meterline/client"
	"meterline/internal/caller/attributes"
	"meterline/internal/caller/settle"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

func TestConfirmingMakesTheIndexAndNamesOfAttributesAgain(t *testing.T) {
	c := startConnected(t)
	var many strings.Builder
	for meter := range attributes.EntriesPerPart {
		fmt.Fprintf(&many, "%d,T%d\n", 100+meter, 100+meter/1000)
	}
	check(t, c.loadMeters("meter,transformer\n"+many.String()+"last,T9\n").is(0))
	// This is what the loss of their ranges leaves.
	lost := keys.Spans{keys.Records(keys.SpaceAttributes, ""), keys.Space(keys.SpaceAttributeIndex)}
	check(t, settle.Tell(c.remote().Operations(t.Context()), protocol.EraseRequest{Spans: lost, From: keys.MinTime, To: keys.MaxTime}))
	c.doubtDeclarations()
	check(t, c.say("status").is(0, "declare confirm"))

	check(t, c.say("declare confirm").is(0))
	c.wantText("meters --format csv --meter 1,2,3", listedConnections)
	c.wantText("query --where transformer=T2 --latest --format csv", "feeder,meter,channel,time,value\n14,2,e.kwh,2026-01-02T00:00:00Z,148\n")
	c.wantText("meters --format csv --where transformer=T9", attributesHeader+"last,,,,,T9\n")
	check(t, expect(!strings.Contains(c.say("status").text, "declare confirm"), "the status still warns"))
}

func TestLostIgnoredTagsNeverPassForNone(t *testing.T) {
	c := startCluster(t, setup{})
	c.loseSettings(true)
	eventually(t, "the buckets", func() error { return c.say("buckets set --all").is(0) })
	const tagged = "power,feeder=1,meter=7,firmware=2 kw=1 1767225600\n"
	path := filepath.Join(t.TempDir(), "lines")
	check(t, os.WriteFile(path, []byte(tagged), 0o600))
	eventually(t, "a write with no further tag", func() error { return c.nodes[0].post(kw("1", "7", 10, 1)).is(http.StatusNoContent) })
	check(t, c.nodes[0].post(tagged).is(http.StatusServiceUnavailable, "ignored-tags"))
	check(t, c.command("write", "--precision", "s", path).is(1, "ignored-tags"))
	check(t, c.say("status").is(0, "ignored-tags"))
	check(t, c.say("declare confirm").is(0))
	eventually(t, "the node to follow", func() error { return c.nodes[0].post(tagged).is(http.StatusNoContent) })
}

// A keeper's disk turns up after its loss was accepted.
func TestAllThatIsSetAsideCanBeGivenAgain(t *testing.T) {
	c := startConnected(t)
	check(t, c.say("declare channel e.kwh net").is(0))
	check(t, c.say("retention 36500d --yes").is(0))
	check(t, c.loadMeters("meter,phase\nother,A\n").is(0))
	// A delete has the keepers flush, and a purge then takes the rows out of the logs.
	check(t, c.say("delete --meter other --yes").is(0))
	check(t, c.say("purge --wait").is(0))
	c.hold()
	keepers := c.directory()[0].keepers
	found, disk := keepers[0], filepath.Join(t.TempDir(), "disk")
	kill(found)
	check(t, os.Rename(found.dir, disk))
	destroy(keepers[1:]...)
	start(keepers...)
	c.awaitProblem("UNAVAILABLE", "--accept-loss")
	check(t, c.command("node", "forget", "--accept-loss", found.name, keepers[1].name, keepers[2].name).is(0))
	check(t, c.say("declare ignored-tags firmware").is(0)) // though the points are marked
	c.awaitHealthy()
	destroy(found)
	check(t, errors.Join(os.RemoveAll(found.dir), os.Rename(disk, found.dir)))
	start(found)

	var all []client.Aside
	var at int
	eventually(t, "the disk's files to be set aside", func() (err error) {
		all, err = c.db.Asides(t.Context())
		at = slices.IndexFunc(all, func(aside client.Aside) bool { return aside.Node.Name == found.name && aside.Range == "r1" })
		return expect(at >= 0, "the nodes have set aside %+v: %v", all, err)
	})
	check(t, c.command("aside", "export", all[at].Name).is(0, "--attributes writes: phase transformer", "retention: 876000h", "e.kwh"))
	saved, other := filepath.Join(t.TempDir(), "meters.csv"), newCluster(t, setup{}).found()
	check(t, c.command("aside", "export", all[at].Name, "--attributes", "-o", saved).is(0))
	check(t, other.command("meters", "load", saved).is(0))
	other.wantText("meters --format csv", listedConnections)
}
