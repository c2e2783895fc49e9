# A wandering meter's total depended on the window

**Found by** a model testing [an earlier fix](wandering-meter-counts-twice.md). The independent history checker met it again at 33d23741, with seed 6325.

**How it showed.** A 5 kW meter had nine uneven readings on three feeders, and steady ones a week before. One minute had 10.29 by two meters in a short window, and 5.09 by one in eight days.
Once both figures were marked, we dropped its test and its known issue for a time. That was no fix.

**Cause.** Turns between feeders are judged by 32 readings on each side, within eight days. But a total read past its margins only if one series' nearest few readings needed that.

**Fix.** No keeper can tell, as it takes the id's readings on all feeders. The client has those, so it notes when a hold in the window wants some beyond the margins (`internal/points/digest/sight.go`).
It then drops that id's loads, and reads its channel again to the horizon, on all its selected feeders.

A test of random wanderers had 69 of 9,000 windows differ before, and 8 after that alone. Those showed three more ways, all mended:

- Whether a change of feeder is a turn rests on that feeder's own near gaps, though its hold lasts through the window either way.
- A census names only the feeders that have readings in the margins.
- A slow series can hold through the margin, and meet another feeder's reading beyond it. Its id is now looked up. Keepers of a8378ce3 do not name such a series.

Then no figure differed in 45,000 windows. Three marks did, for [another reason](hold-that-ends-with-the-window.md).

**A wrong guess.** To save time, turns that end before the window went unjudged. But they decide which of an id's meters a later reading is given to, so `count` differed. Only those after the window are now skipped.

**Cost.** Ids that never take turns are read once. For 500 undeclared ids that each have two meters of 15 minutes, a past hour's total took 1.9 to 2.5 s in place of 0.055 s, on five nodes and three shared cores. Declaring the ids spares that.
Such a total may also need the directory, as does one of several feeders with a meter whose next reading lies beyond the margin.

**What remains.** Where the margin reaches past the present, readings beyond it are sought only if the id has one that is dated ahead within it.
Always seeking them would have each live total fetch ten days of every fast id that takes turns. `TestKnownBugReadingsDatedFarAheadDecideTurnsOnlyInALongWindow` shows that.

**Tests.** `TestAWanderingMetersTotalIsTheSameInAShortWindow`, `TestWanderingMetersHaveTheSameLoadInEveryWindow` and `TestAFeederWithNoReadingInTheMarginsStillDecidesTurns` failed before.

**Since then** [a total reads enough on each side](../figures-and-windows.md) that the window no longer decides this. The tests were renamed, and assert that.
