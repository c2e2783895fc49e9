# Service that is still owed

**Found by** a model reading the project's records, and by the simulator. None of these loses a reading or gives a wrong answer. Each trial below was built, run in the simulator or the unit tests, and dropped.

| bug | what was tried | outcome | test |
|---|---|---|---|
| A debt stops its own feeder's queries, while the other range is down. | Scans of named feeders pass a debt. | It mends the test, and the 72 joining seeds pass. But a query then gives the new value while a later one can give the old, which `TestAnUnpaidDebtLetsNoQueryOrDeleteTell` forbids. Keeping owed values out of the store would be safe, but changes replay, splits, deletes, pulls and snapshots. That was not built. | `TestKnownBugADebtStopsTheQueriesOfItsOwnFeeder` |
| The log fills while a third keeper is missing. | Any keeper's flush counts towards the floor, whole or not. | In 14 of 150 seeds, only two disks held some points. The test's new keeper never flushes, so it still failed. | `TestKnownBugALogThatLacksAKeeperFillsOnRoomyDisks` |
| | Only the disks bound the log. | It mends the test. But each entry takes 16 bytes of memory, so `--memory` would not hold. | |
| Two deaths stall writes while the other keepers catch up. | The leader refuses writes while a live seat is far behind. | The test still fails: its keepers fell behind while they were cut off. | `TestKnownBugWritesWaitForKeepersThatLag` |
| | 64 times as many appends and bytes may be on their way. | The write gets further, and still times out. | |
| A first write that is repeated lists its meters again. | It reads the directory first, and lists nothing if all are there. | It mends the test. But every first write takes four calls for three, and a repeat must still look its meters up. That adds to the very flood that causes repeats. | `TestKnownBugARepeatRegistersItsMetersAgain` |
| After a restore, version 5 ends all merged turns at once. | They keep the turn, and each write leaves a debt. | It mends the test. But a feeder keeps a turn that it never took, so its rival may correct a reading with no debt. `TestVersion4ReplaysAsItDidAndVersion5EndsItsFalseTurns` fails. | `TestKnownBugVersion5TakesARestoredFeedersMergedTurnsAtOnce` |

The old seat also counts just after a move, for which [no fix is safe](old-seat-counts-after-a-move.md).

Three more have no test, as we have no quick way to show them: 90-day queries that time out on 350 servers, [blocked datagrams](closed-datagrams-cost-leaders.md), and scattered batches beside a partition.
A model testing service tried blocked datagrams and paused gatherers on processes, and no batch failed. Slow recovery after [a flood over HTTP](../flood-roofline.md) is unchanged.
