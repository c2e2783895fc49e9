# Turns by time

## The problem

With unique ids, 1,500 meters came back on another feeder and sent twelve hours under the old one. That feeder's queries then waited over 10 s, on idle cores. There were two causes.

1. [A turn](one-reading-one-value.md) was for all of a meter's times, and a row knew only when the other feeders' readings *ended*. So the backlog and the live readings took the turn from each other,
   and every batch of the backlog left a debt, for times at which no other feeder had a reading.
2. A keeper refused any scan that met a debt. Those debts followed each other with no break.

The floor is a backlog with no switch: no yield, no debt and no wait.

## Writers

A writer asks for the turn from its earliest reading on, and the others keep what they had before that. The old feeder had all times and knew of no other reading, so its backlog needs nothing, in any order.

| option | |
|---|---|
| Keep one turn, and have the payer list the other feeders' stays | Each live reading would still take the turn, and void the list. Not built. |
| Several intervals in a row | A backlog fills the last stay. An earlier one costs a few debts. Not built. |
| Let the payer look only up to the end of the turn | If the live feeder has had to take its turn again, its first readings lie before that end, and the whole backlog owes. Not built. |
| **One interval for the turn, and one gap** | Chosen. It adds 56 bytes to a row, so a range merges rows from about 4,500 on, in place of 8,700. |

Three parts keep the rarer cases cheap. `TestABacklogOwesNothing` sends 30 batches between live readings, and bounds the debts of each.

| case | part | debts |
|---|---|---|
| Under the old feeder, in either order | The kept turn | 0 |
| Under the new feeder, newest first | Each batch would reach back before the turn. So the leader says so, and the writer asks for all times. | 1 |
| Under a feeder that never had the turn, as when history is imported | The payer reads one meter's next reading elsewhere, and checks for all that they have none until shortly before it. | Up to 6 |

The empty feeder and restores still take all times, since their points are looked up after the yields.

### What the model found

`experiments/turns/stays.go` tries every order of up to four writes at three times, their payers, and a merge that may take any times from a turn. The rule holds in all 12,432,901 states, and fails with any of eight parts left out.
Two of those are not obvious.

- **A merge must turn back the writes that were registered before it.** A write is registered only for the meters that lack their turn. If a merge then narrows another's, the write takes that too, with no yield.
  That was harmless while a turn had all times. So a row notes the last merge that narrowed it.
- **A first write must not trust its row.** A feeder may be asked to yield before it has been written, and so keep times that were never its own.

The same steps run at random on the real rows, with room for a few (`TestTurnsByTimeHideNoReadingThoughRowsAreMerged`), and under faults in `meterlab sim --switch`.

## Readers

Corrections still leave debts, and may do so with no break.

| option | |
|---|---|
| End a scan before the first meter that is owed for, as before | It gets past debts on other meters, but not past those that follow each other on one. It stays only for overdue debts, so that a partial answer has what comes before them. |
| Read a pin of the store at the read check | Each such scan would copy the head. Not built. |
| **Make the frame, and hold it until the debts that it met are paid** | Chosen. Later debts are of points that it does not have. It needs nothing of the client, and so works before an upgrade is finished. |

A held frame gives up its core and its place at the disk, since the payer may need both. It fails if the range splits, as each half then pays its own part.
A debt that has stood for a second is overdue, and is refused at once, so that a feeder which is down fills no keeper with waiting frames.

## What it gains

Five nodes on four idle cores of an AMD EPYC machine took twelve hours of 1,500 meters over HTTP, beside their live readings and four kinds of query. Each cell has three runs, in turn with the other commit.

| | before | now | now, with no switch |
|---|---|---|---|
| The backlog takes | 15.4 to 17.8 s | 5.5 to 5.7 s | 3.9 to 4.4 s |
| The slowest query | 9.7 to 12.4 s | 0.09 to 0.12 s | 0.17 to 0.18 s |
| Runs in which a call failed | 2 of 3 | none | none |

That is the writers' part by itself, since this backlog leaves no debt to wait for. The readers' part has not been timed: its story starves without it.

## What is left

The switch itself still costs a yield and a debt for each meter. A turn that a merge has narrowed costs the same again.
