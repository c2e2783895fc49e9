package client_test

import (
	"reflect"
	"slices"
	"testing"

	"meterline/client"
	"meterline/internal/wire/protocol"
)

// Every node reads them every few seconds, all from one range.
func TestTheRulesOfLinesTakeOneScan(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		ctx := t.Context()
		must := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		must(c.SetBuckets(ctx, client.Buckets{Names: []string{"raw"}, Orgs: []string{"grid"}}))
		must(c.DeclareIgnoredTags(ctx, []string{"host"}))
		want, err := c.BucketsCache().Get(ctx, 0)
		must(err)

		scans := 0
		defer f.beforeScans(func(*protocol.ScanRequest) { scans++ })()
		ctx = c.WithRulesOfLines(ctx)
		buckets, err := c.BucketsCache().Get(ctx, 0)
		must(err)
		tags, err := c.IgnoredTagsCache().Get(ctx, 0)
		must(err)
		if scans != 1 || !buckets.Value.Accepts("raw") || !reflect.DeepEqual(buckets, want) || !slices.Equal(tags.Value, []string{"host"}) {
			t.Errorf("%d scans gave %+v and %q", scans, buckets, tags.Value)
		}
	})
}
