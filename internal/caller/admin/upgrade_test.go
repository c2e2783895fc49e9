package admin

import (
	"errors"
	"strings"
	"testing"

	"meterline/internal/base/format"
	"meterline/internal/caller/route"
	"meterline/internal/cluster"
	"meterline/internal/wire/protocol"
)

func TestWhatKeepsAnUpgradeFromFinishing(t *testing.T) {
	const from, to = format.Latest - 1, format.Latest
	older := []protocol.OlderProgram{{Name: "unseen", Addr: "10.0.0.7", Latest: from}}
	for _, c := range []struct {
		refusal string
		other   protocol.UpgradeProgress
		options FinishOptions
	}{
		{"", protocol.UpgradeProgress{Latest: to}, FinishOptions{}},
		{"stop them first: other", protocol.UpgradeProgress{Latest: from}, FinishOptions{IgnoreClients: true}},
		{"stop them first: unseen", protocol.UpgradeProgress{Latest: to, OlderPeers: older}, FinishOptions{}},
		{"", protocol.UpgradeProgress{Latest: to, OlderPeers: []protocol.OlderProgram{{Name: "first", Latest: from}}}, FinishOptions{}},
		{"connected from 10.0.0.7", protocol.UpgradeProgress{Latest: to, OlderClients: older}, FinishOptions{}},
		{"", protocol.UpgradeProgress{Latest: to, OlderClients: older}, FinishOptions{IgnoreClients: true}},
		{"stop them first: first", protocol.UpgradeProgress{Latest: to + 1}, FinishOptions{}},
	} {
		u := roster{
			"a": {Node: cluster.Node{Name: "first"}, Upgrade: protocol.UpgradeProgress{Version: from, Latest: to}},
			"b": {Node: cluster.Node{Name: "other"}, Upgrade: c.other},
		}.upgrade()
		if err := u.checkReady(c.options); (err == nil) != (c.refusal == "") || err != nil && (!errors.Is(err, route.ErrInvalid) || !strings.Contains(err.Error(), c.refusal)) {
			t.Errorf("with %+v, want %q, got %v", c.other, c.refusal, err)
		}
	}
	if u := (roster{"a": {Upgrade: protocol.UpgradeProgress{Version: from, Latest: from}}}).upgrade(); u.Next == u.Version || u.checkReady(FinishOptions{}) == nil {
		t.Errorf("an upgrade that has reached no node passes for finished: %+v", u)
	}
	u := roster{"a": {Upgrade: protocol.UpgradeProgress{Version: to, Latest: to + 1}}}.upgrade()
	if err := u.checkReady(FinishOptions{}); err == nil {
		t.Error("a command goes on to a version that it does not speak")
	}
}
