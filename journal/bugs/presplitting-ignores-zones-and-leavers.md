# Presplitting left ranges open to a zone's loss, and gave seats to a leaving node

**Found by** three models, testing the promises, the core, and other testers' leads.

**How it showed.**

- Of three zones, one held three of a range's five votes for a second or so. Cut off then, it acknowledged a write that was lost with it.
- Of five zones, most ranges had two seats in one, so that zone and one machine stopped them. After a `balance pause` they stayed so, and `status` said nothing.
- A node that left was made a keeper, and repair undid that, about 600 times.

**Cause.** A plan had a placer of its own. It took the seats in the plan's order, only preferred a step with no third seat in a zone, and knew nothing of leaving.
The balancer's own rules each had their own copy of a test. The dealer gave a zone two seats of a range unless all zones were exactly equal. And a pause held the mending of zones.

**Fix.** `allows` is the one test, and `begin` takes no step that fails it. A plan searches all its remaining seats for a step that passes, and makes a fourth keeper where one must go first.
It skips nodes that take no more, and waits for repair. The dealer gives each zone one seat wherever the balancer would. Zones are mended in a pause.
`status` names ranges with a majority in one zone and, of five zones, those with two seats in one. That is a new field of the tree's summaries, so it needs version 7.

**Options.** Testing only for a third seat, in the plan's order, mends three zones but not five, and can leave no step at all. Ranking by `risk` as it was would not do either:
while a cluster is young its founders hold many times their share, so their zones did not count. A range with a plan therefore counts as many zones as its plan gives it.
A step for balance could also trade a copy's zone for a zone's majority at equal risk, which the one test now forbids. That was only read.

**Tests.** `TestARangeIsAsSafeAtEachStepOfItsPlanAsItsZonesAllow` walks every part of nine clusters. In the simulator, `TestNoRangeIsOpenToAZonesLossWhileItIsPlaced` and `TestANodeThatLeavesWhileRangesArePlacedIsSoonGone`.
Also `TestStatusNamesRangesThatLackAFifthZone`, `TestAPlanGivesNothingToANodeThatTakesNoMore`, `TestAPlanWaitsWhileRepairTakesASeatOffALeavingNode` and `TestZonesAreMendedInAPause`. Each failed without the fix.

**Cost.** A range takes 0.4 to 1.2 changes of role on its way, and no more moves. Ten simulated nodes placed 45 ranges in 3.4, 3.8 and 4.7 s, with three, no and five zones. Before, they took 3.4, 3.8 and 4.5 s.
A pause no longer holds a move into a new zone.
