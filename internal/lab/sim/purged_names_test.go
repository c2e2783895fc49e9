package sim

import (
	"bytes"
	"slices"
	"testing"

	"meterline/internal/caller/read"
	"meterline/internal/points/keys"
	"meterline/internal/storage/vfs"
)

const privateChannel = "a-private-channel"

// deletePrivateChannel writes it on a feeder, and deletes it there.
func (w *world) deletePrivateChannel() {
	points := w.spread()
	points[0].Channel = privateChannel
	w.complain(w.write(w.clients[0], points))
	request := read.Request{Spans: []keys.Span{keys.Feeders(points[0].Feeder, points[0].Feeder)}, Channels: []string{privateChannel}, From: keys.MinTime, To: keys.MaxTime}
	w.complain(w.await(func(then func(error)) { w.hireAdmin().delete(request, then) }))
}

func (m *machine) namesPrivateChannel() bool {
	disk := m.disk.Clone()
	return slices.ContainsFunc(disk.Files(), func(name string) bool {
		data, _ := vfs.ReadFile(disk, name) // a clone cannot fail
		return bytes.Contains(data, []byte(privateChannel))
	})
}

func (w *world) purgePrivateChannel() {
	w.requirePurge(purgeLimit, true)
	if at := slices.IndexFunc(w.machines, (*machine).namesPrivateChannel); at >= 0 {
		w.failf("the nodes say that all is purged, but %s names the channel", w.machines[at])
	}
}

func TestAPurgeTakesAChannelFromAMachineThatWasAway(t *testing.T) {
	script(t, func(w *world) {
		w.deletePrivateChannel()
		away := w.settled(pointsRange).witnesses[0]
		away.stop(false)
		w.requirePurge(purgeLimit, true)
		w.heal()
		w.purgePrivateChannel()
	})
}

func TestAChannelThatWasDeletedBeforeAnUpgradeIsPurgedOnceItIsFinished(t *testing.T) {
	tellShaped(t, calmBeforeUpgrade, func(w *world) {
		w.deletePrivateChannel()
		w.rollForward(w.machines)
		w.requirePurge(purgeLimit, true)
		w.requireWayBack()
		w.finishUpgrade()
		w.purgePrivateChannel()
	})
}

var namingBugs = []plantedBug{
	{
		name: "unname no channel", file: "node/replica/rangestate/unname.go", old: "return format.Require",
		new: "return !BUG && format.Require", story: "TestAPurgeTakesAChannelFromAMachineThatWasAway",
	},
	{
		name: "leave a base with names in the log's files", file: "node/replica/purge.go", old: "if named != 0 &&",
		new: "if !BUG && named != 0 &&", story: "TestAChannelThatWasDeletedBeforeAnUpgradeIsPurgedOnceItIsFinished",
	},
}
