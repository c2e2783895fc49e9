package sim

import (
	"context"
	"testing"

	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/attribute"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

func TestAttributesChangeWhileOtherMetersPointsCannotBeRead(t *testing.T) {
	t.Parallel()
	c := &clerk{operator: new(operator)}
	c.run(t, 1, func() {
		c.report(0, "10")
		c.report(1, "30")
		c.load()
		c.weather.intercept = func(_ *machine, x *exchange) bool {
			return x.method == protocol.MethodScan && routetest.Decode[protocol.ScanRequest](x.request).Selection.Span.Covers(keys.Meter("30", meterName(1)))
		}
		c.do("load and delete", func(ctx context.Context) error {
			if err := c.loadRows(ctx, clerkNames, attribute.Row{Meter: meterName(0), Values: []string{"a", "b"}}); err != nil {
				return route.Invalid(err)
			}
			return route.Invalid(c.client.Delete(ctx, wholeMeter(0)))
		})
	})
}
