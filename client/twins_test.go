package client_test

import (
	"testing"

	"meterline/client"
)

// With undeclared ids, a meter's readings are sent again under a second feeder, and never deleted under the first.
func TestAnExchangeThatIsChangedForOnlyOneCopyMarksTheMergedStep(t *testing.T) {
	t.Parallel()
	onVirtualTime(t, func(t *testing.T) {
		for name, change := range map[string]func(f randomFleet, feeder string){
			"corrected": func(f randomFleet, feeder string) { f.declareSwap(feeder, swap.Final+0.25) },
			"withdrawn": func(f randomFleet, feeder string) {
				ended := swap
				ended.Feeder = feeder
				must(t, f.client.WithdrawExchanges(t.Context(), []client.Exchange{ended}))
			},
		} {
			for _, feeders := range [][2]string{{"3", "8"}, {"8", "3"}} {
				f := newRandomFleet(t, 1)
				f.fileSwapped(feeders[0], 0, 72)
				f.declareSwap(feeders[0], swap.Final)
				f.fileSwapped(feeders[1], 0, 72)
				asked := swapHours("3")
				for i, estimated := range []int64{1, 0} {
					change(f, feeders[1-i])
					for _, q := range []client.SummaryQuery{asked[0], asked[2], asked[4]} {
						if rows := totalRows(t, f.client, q); len(rows) != 1 || rows[0].Estimated != estimated {
							t.Errorf("declared for %s and %s for %d of both, %+v gives %+v", feeders[0], name, i+1, q.Query, rows)
						}
					}
				}
			}
		}
	})
}
