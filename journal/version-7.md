# Version 7, and the end of live service at 5

**The problem.** Release 0.6.0 is out, so any fix that changes what is stored or sent needs a new version. A program speaks two. Service at version 5 had dozens of gates, a path for long answers with no pins, and code for the deletes of 0.5.0.
It had bugs of its own: beside a node of 0.5.0, a long answer failed for any move or delete, and a meter could not be deleted.

| option | |
|---|---|
| Speak 5 through 7 | 0.5.0 could roll straight to 0.7.0. But every query keeps two paths, and those bugs would need mending in code that is used for an hour. |
| **Speak 6 and 7** | Version 5 takes a full stop, or rolls by way of 0.6.0. |

## What stays for older folders

The move of exchanges stays, and reads look in both places until it is recorded. It no longer waits for every range to log version 6, since no range answers before it has.
A range still takes an old exchange before version 6. No real node serves then, but the simulator makes its older folders so. The store can likewise still write files with no figures, for the test that compares the two.

The model of exchanges, backups and restores used to act at version 5 in a third of its seeds. Those now store their first exchanges at 5 and take a full stop. So they meet exchanges that have yet to be moved, but make no backup of version 5.
Only the fixtures of e91e0900 are such backups now.

## Runs

The unchanged program of 4dd2912e wrote the new fixtures. The first try failed, since my file of attributes had a `valid_to`, which a load refuses.

| run, on a shared machine | result |
|---|---|
| `meterlab check --faults upgrade` from 4dd2912e to 2b0f21cc, seed 1: forward, back, forward, finish | No violation in 21,454 writes and 47,629 reads. |
| The same at 9433f4fc, seed 2, on eight cores shared with six other clusters, at a load average near 300 | **Failed:** 1,955 owed calls went unserved, and nothing else was broken. The first came before any node was upgraded, so I infer a lack of CPU. It was not run again. |
| Folders and backups that 4dd2912e makes of a model's points, with full stops after clean stops and after a crash | Whole. |
| A delete of a meter through 0.7.0, beside nodes of 0.6.0 | It succeeds. |
| By hand: one node of 0.7.0 beside 0.5.0 and 0.6.0 at version 5 | It waits, and its folder goes back to 0.5.0. After a full stop the exchange still holds, and two nodes go back to 0.6.0 before `finish`. |

The tests of newer formats had 7 written into them as the next version, and failed or waited for ever until that was 8.
