# Writes lost to an outage's queries at the cores

**Found by** a model testing an outage's burst.

**How it showed.** Batches that took 43 ms beside few queries took 14 s beside 4,000 a second. 91% failed their first try, while two thirds of the queries were served.

**Cause.** Writes had 8 of the 21 shares of a node's cores, and needed more.

**Fix.** They have 64 of 77. With 128, reads had too little while collectors sent their backlog: see [the checks of copies](slow-checks-keep-an-overload-going.md).

**Test.** `TestWritesGoFirstAndLeaveReadsAShare`.

**Runs.** With 64 shares and the other fixes no batch was sent again, at a median of 0.2 to 0.6 s. Writes alone took 92% of the nodes' two cores there, so 23 to 51% of the queries failed.
With the same shares, while fills were still raced, 13% were sent again. In a third run, while other work shared the cores, 23% were.

`meterlab overload flood --phase 12s --days 3 --times 2,5 --beside 20` ran once for each build, on a busy machine, and each missed four targets. No answer was wrong, and no other write failed.

| a second, through the Go client | 0.6.0 | now |
|---|---|---|
| At twice capacity: reads; writes | 1,091; 805 | 744; 835 |
| At five times | 287; 659 | 369; 719 |
| Normal again at half, after each | In 5 s; not in 6 | Not in 6 s, after either |
