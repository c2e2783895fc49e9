# An accepted loss replaced a range whose keeper was only late

**Found by** a model testing the [refounding of forgotten ranges](lost-range-that-no-node-remembers.md).

**How it showed.** 26 nodes with three or four ranges had a blackout seconds after a move. Five machines were wiped and named. One that was not named had a whole keeper of another range, and was only late.
It shared no range with a survivor. `node forget --accept-loss` exited with 0, and founded that range again, empty, in three placements of three. Two controls passed. The keys were marked, and the late keeper set its points aside.

**Cause.** The command went by a route from before the move, whose nodes all answered that they had no log, or by no node knowing the range. Routes are saved only every 10 s, and no partner missed the late machine.
Commit 42f04089 does the same with the stale route.

| option | verdict |
|---|---|
| Save the routes at each change | It only shortens the window, since a neighbour hears of a move after it has committed. |
| Refuse whenever a range has no log | No loss of five machines could be accepted. |
| Have the operator say that all others run | Every such command would need it, so it would be given unread, and today's scripts would fail. |
| Ask every address in the hints | Those are kept for good, so machines that left long ago would have to be named. |
| **Heed all word of a machine that is on a disk or a command line** | Chosen. |

**Fix.** Before a range with no log is given up, each node gives its `--join`, and its records of seats that it has given up in those keys, which say who stayed.
Every machine in those, and every silent partner, must answer or be named. Otherwise the error lists them. A record that is older than the route is left out, and so is the old address of a node that is known by name.
Only nodes of version 7 give these.

**Cost.** One more round of all nodes in each attempt. A machine that is down, or an address in `--join` that is long dead, must be named too, and the command says so only after its 45 s.
With no route, it at first [refused the very names that it asked for](a-retired-node-blocks-an-accepted-loss.md).

**What is left.** The late machine may be in no `--join`, and have taken the seat of one of the five. The running nodes then have the same bytes as if the range had never moved. With no route to its keys, `status` can also say healthy beforehand.

**Tests.** `TestNoRangeIsGivenUpWhileThereIsWordOfALateKeeper` has both kinds of word, with stale routes and with none. `TestAnAddressThatIsGoneForGoodCanBeNamed` has the way out.
`TestKnownBugAnAcceptedLossReplacesTheRangeOfALateKeeperThatNobodyKnows` shows what is left. The first test's four cases all fail without the fix.

**Runs.** The finder's script showed the bug in the one run of three that found a placement. With the fix it passed three times with stale routes, once with none, and twice as its control. Six more runs found no placement, and a last was not waited for.
Its nodes have every address in `--join`. The record of a seat that was given up has been tried only in the simulator.
