# The present, when clocks are wrong

## The problem

A total's last bucket, and last readings with no `to`, end at the present. With most clocks slow, [the fault runs](final-check.md) got answers that lacked acknowledged readings and did not say so.
Three earlier fixes each chose a better clock, and each left a case. No choice can work: to a cluster whose clocks are all slow, a true reading looks just like one from a meter whose clock is fast.

## Options

Only the last was built.

| option | why not |
|---|---|
| The latest of all the clocks | It fails if all are slow. One fast clock would make every total's last bucket dip, unmarked. |
| The latest reading as the present | One meter's fast clock would do the same. |
| No present: the last reading whatever its date, as in SQL | One reading that is dated years ahead would hide its meter's silence, which the manual promises against. |
| Give both last readings | Programs expect a row for each series, and would add up both. |
| Call the answer partial | One bad meter would fail everybody's query. |
| Keep the median clock, and say when it has left a reading out | Chosen. The keepers know that as a fact. |

A total has `estimated` for that. Last readings have no such column, so the whole answer is marked. In CSV and Arrow only a header says so, which many programs never see.
A keeper looks for later readings with a second scan, which reads nothing unless a file or the head reaches past the present. A separate query would have doubled the calls.

## The failed calls of the runs with wrong clocks

| call | cause | now |
|---|---|---|
| A summary with no `to` had too many buckets. | Every clock was years ahead. | An open end has no limit, as an open start never had. Summaries stream, and totals have a limit of rows. |
| Nine settings of the retention were late. | A range goes by three of its seats' clocks. Two seats were paused, and one of the others was four hours slow. | The command then asks up to 16 nodes. If three have reached the admin's time, the range steps there. With five nodes, two down and one slow, no three can say so, and it still fails. |
| A pull's connection closed after 1 ms. | No clock. The record has two overlapping requests to that node 5.003 s earlier. Go's client dials for the second, takes the first's connection when it comes free, and keeps the new one. The node closed a connection that had not spoken in 5 s. | It lasts two minutes, as any idle one does, and is still the first to go for room. |

We infer the last from the timing. Its test shows the early close, and not the race.

## Runs after the change

At 966258be, on four cores that other work shared, `clocks-ahead` was clean. `two-clocks` gave no wrong answer and set every retention, but **39 calls failed** in or just after a rolling restart.
Most waited for a debt that went unpaid for about 12 s. Nodes logged that they were held up, so we suspect the shared cores, and have not shown it. Both runs were clean on quieter cores, with other fixes beside these.

That run never needed other nodes' clocks for the retention. A trial on eight nodes did: the command failed while all clocks were four hours slow, and succeeded once three were right.
