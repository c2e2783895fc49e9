package sim

import (
	"context"
	"errors"
	"slices"
	"testing"

	"meterline/internal/base/format"
	"meterline/internal/lab/knownbug"
)

func tellDividedAtVersion6(t *testing.T, story func(*divided)) {
	tellDividedOf(t, &operator{reshape: func(w *world) { w.foundedAt = format.V6{}.Version() }}, story)
}

func TestAGatewayThatMissedTheFinishOfAnUpgradeKeepsNoOldSettings(t *testing.T) {
	t.Parallel()
	tellDividedAtVersion6(t, func(d *divided) {
		d.gateway.cutOffFrom(d.machines)
		d.upgradeAll()
		d.heal()
		d.requireHealth()
		d.finishTheUpgrade()
		d.complain(d.list("raw"))
		d.do("ignore", func(ctx context.Context) error { return d.admin.DeclareIgnoredTags(ctx, []string{"firmware"}) })
		if names, tags, err, tagsErr := d.rules(); err == nil || tagsErr == nil {
			d.failf("a gateway that reaches no node goes by %q and %q: %v, %v", names, tags, err, tagsErr)
		}
		d.divide()
		d.requireRules([]string{"raw"}, []string{"firmware"})
	})
}

func TestBeforeVersion7SettingsOutlastAnOutageOfTheFirstRange(t *testing.T) {
	t.Parallel()
	tellDividedAtVersion6(t, func(d *divided) {
		d.divide()
		d.requireRules([]string{"raw", "staging"}, nil)
	})
}

// At version 6 no range can log a copy, so the change is acknowledged although the annex has missed it.
func TestKnownBugAGatewayThatIsCutOffKeepsAListThatWasChangedBeforeTheFinish(t *testing.T) {
	t.Parallel()
	var symptom error
	tellDividedAtVersion6(t, func(d *divided) {
		d.divide()
		if d.list("raw") != nil {
			return
		}
		if names, _, err, _ := d.rules(); err == nil && slices.Contains(names, "staging") {
			symptom = errors.New("the gateway takes writes to a bucket that has been removed")
		}
	})
	knownbug.Shows(t, symptom)
}
