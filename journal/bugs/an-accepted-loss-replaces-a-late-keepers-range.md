# An accepted loss can replace a range whose keeper is only late

**Found by** a model testing the [refounding of forgotten ranges](lost-range-that-no-node-remembers.md). **It is open, and has no test.**

**How it showed.** 26 nodes with three or four ranges had a blackout seconds after a move. Five machines were wiped and named. One that was not named had a whole keeper of another range, and was only late.
It shared no range with a survivor. `node forget --accept-loss` exited with 0, and founded that range again, empty, in three placements of three. Two controls passed. The keys were marked, and the late keeper set its points aside.

**The cause,** by reading: the command goes by a stale route, or by no node knowing the range, and cannot ask a machine that no survivor remembers. Commit 42f04089 does the same with the stale route. With no route, `status` also said healthy while no known range held the points.

No fix has been tried.
