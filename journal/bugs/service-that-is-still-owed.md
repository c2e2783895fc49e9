# Service that is still owed

**Found by** a model reading the project's records, and by the simulator. None of these loses a reading or gives a wrong answer. **No fix below was tried in code.**

| bug | the fix that we see | why it was not built | test |
|---|---|---|---|
| A debt stops its own feeder's queries, while the other range is down. | Keep owed values in the debt, and store them at payment. | Replay, splits, deletes, pulls and snapshots all take a saved point to be in the store. To serve it sooner would show one reading with two values. | `TestKnownBugADebtStopsTheQueriesOfItsOwnFeeder` |
| The log fills while a third keeper is missing. | Count a keeper that lacks old history towards the floor. | The missing one could then no longer become whole from the log. If both others lost their disks, no whole copy would be left. An unbounded log would break `--memory`. | `TestKnownBugALogThatLacksAKeeperFillsOnRoomyDisks` |
| Two deaths stall writes while the other keepers catch up. | Slow the leader to its slowest seat. | Seats that return from an outage lag all the same, as in the test. | `TestKnownBugWritesWaitForKeepersThatLag` |
| The old seat counts just after a move. | [None is safe.](old-seat-counts-after-a-move.md) | | `TestJustAfterAMoveTwoLossesAndTheOldSeatStopARangeAndLoseNothing` |

Three more have no test, as we have no quick way to show them: 90-day queries that time out on 350 servers, [blocked datagrams](closed-datagrams-cost-leaders.md), and scattered batches beside a partition.
A model testing service tried blocked datagrams and paused gatherers on processes, and no batch failed. Slow recovery after [a flood over HTTP](../flood-roofline.md) is unchanged.
