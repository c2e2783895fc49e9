# Pinned reads

## The problem

A query meets each range at another moment. A reading that changes feeder meanwhile could so come twice, or not at all. Twelve checks looked for that at an answer's end, and the best that they could do for a long one was to fail.
At e91e0900, an hourly increase of 4,600 meters failed 10 times of 10 while one meter a second got its feeder, and 4 of 4 while one was refiled. Asking again could not help.

## The design

A **pin** is a keeper's view of a range at one entry. A **stir** is an entry that could make two ranges disagree about a reading's feeder: a delete, a new debt, a payment, or whatever orders a survey.

**Invariant.** All of a query's pins are taken in one interval in which none of their ranges has a stir. A reading moves only by a debt, or by a write and a delete. So the pins have each reading filed as it was at some moment, or else show its debt, and refuse a scan of it as a range would.

An attempt has three rounds. Each is one call to every node that has a seat in the keys, for all its ranges.

| round | a node | the client |
|---|---|---|
| Mark | Gives each seat's last entry, with no read check, and names the other seats' nodes. | Calls those too, and keeps each key's latest entry. |
| Take | Makes a read check on each range that it keeps, and pins it. It draws an id for those pins. | Uses only the keepers that answer before the next round begins. |
| Check | Makes another read check, and names each range's latest stir. | Needs one keeper of each key to name none after the mark. Otherwise it begins again. |

Safety rests on the check alone, and on no clock. Entries are compared key by key, since a key's only rise through splits. Scans then go to the keepers that have pins, by the routes of that moment, and need no read check.
So an answer outlasts splits, moves of seats, and the loss of two keepers. The directory is not pinned: an entry is saved before its meter's first point and never removed, so a later listing has all that the pins have.

**Holds give progress.** The first attempt holds nothing. After one has met a stir, the Mark asks each node to put off deletes, and writes that would leave a debt. A leader answers once its debts are paid, or after a second.
A hold is on keys and goes to all five seats' nodes, so it outlasts splits and changes of leader with no log entry. It ends with the Check, or after 2 s. A range whose moves have waited 2 s heeds no hold for the next second, so readers cannot starve them.
A payer's drops and amendments are never held, and nor is a delete for which a write is waiting.

**Only some answers are pinned.** Every answer is first read as before, and held back up to 1 MiB. One check then asks whether anything has been removed from its keys and times, or added to a list that it took from the directory.
It does not ask whether that did harm. A suspect answer, or one that outgrows the MiB, begins again from pins. A pull of several feeders is pinned at once.

**A pin copies its head's streams, and writes no file.** A checkpoint for each would flush every range of a fleet for every query. Past an eighth of the room for heads, a pin does checkpoint.
It holds its view's files, also those that a purge has replaced. So it ends nine minutes after a delete whose bytes it keeps, and its scans name that delete.

**An answer that loses its pins goes on without them,** and gets the one check from their indexes. At first it failed, so a slow export of an idle cluster did not outlast a rolling restart.
Pinning only the lost range again is unsafe, even if that has had no stir: it may since have been sent a reading that was deleted from a range already read.

## The model

`go test -v ./experiments/pins` plays seeded stories of one reading on three feeders and three keepers, with splits, lagging seats, lapsed holds, changes of leader, restarts and late calls.
None of 30,035 answers had a filing that was not stored while the query ran. Each part that is left out gives some, in 40,000 stories:

| left out | wrong answers |
|---|---|
| The first round; the last | 240; 144 |
| The read check of a pin; of the check | 2,303; 74 |
| Counting a delete; a new debt; a payment | 52; 18; 20 |
| Refusing owed keys | 3,072 |
| A half's inheriting its range's last stir | 59 |
| Ignoring a pin that comes after the checks began | 79 |
| The node's own id, so that a call which comes again after a restart pins anew | 12 |

## Progress on a fleet

If one range fails its check, the whole attempt is made again. Pinning only that range again would not do: its new mark must come before all pins, and so all are new. So a failed check has to be rare.
The same command has a model of that, for 70,000 ranges on 3,000 nodes. It assumes round trips of 2 ms, 20 µs of the client's for each call, and 0.3 s to pay debts. Each cell has the mean attempts, of at most 100, and their time.

| stirs, and changes of leader or splits, a second | no holds | a call for each range, 1,024 at once | a call for each node, holds on leaders | the same, on all seats |
|---|---|---|---|---|
| 1 and 1 | 1.4, 0.5 s | never | 1.3, 0.5 s | 1.3, 0.5 s |
| 100 and 25 | never | never | 2.0, 1.0 s | 2.0, 1.0 s |
| 2,000 and 500 | never | never | 15.6, 9.8 s | 2.0, 1.0 s |

A call for each keeper of each range takes 4.6 s a round, which no hold can last.

## Options

| option | why not |
|---|---|
| Two rounds, with the check or the mark in the pin's call | The model's first row. One misses a delete followed by a write, and the other a write followed by a delete. |
| Pin by a log entry, so that keepers' pins are equal | A read would write to 70,000 logs, and fail on a full disk. Unequal pins differ only by plain writes, which every read already bears. |
| No holds: find the meters that were stirred, and pin those again apart | Each scan would be cut at those meters, an export would need the directory, and a meter that moves all the time would still starve the query. |
| Mark only ranges with no debt | One debt that cannot be paid would shut out its whole range. Counting a payment as a stir lets the pin show the debt instead. |
| Pin a view whose head goes on taking writes | It would show the write that follows another range's delete. |

## On real processes

Five nodes and a gateway shared two busy cores, with 4,600 meters of 48 readings. Each query was of `all`, and was asked ten times while one meter a second moved. Every answer's sums were checked.
Each cell has the failures and the median time, at e91e0900 and then with pins.

| one meter a second | hourly increase by meter | export | total increase | SQL groups |
|---|---|---|---|---|
| None moves | 0, 0.62 s; 0, 1.59 s | 0, 0.35 s; 0, 0.37 s | 0, 0.32 s; 0, 0.50 s | 0, 0.12 s; 0, 0.15 s |
| Gets its feeder | **7**, 0.72 s; 0, 1.61 s | 0, 0.33 s; 0, 0.35 s | 0, 0.64 s; 0, 0.57 s | 0, 0.12 s; 0, 0.14 s |
| Is refiled | **4**, 0.86 s; 0, 0.96 s | **4**, 0.52 s; 0, 0.24 s | 0, 0.55 s; 0, 0.59 s | 0, 0.20 s; 0, 0.17 s |

The times are of one run each, beside other work, and the newer program also has the column `covered`. How much of the slower increase is due to pins is not known. The slowest move took 0.4 s with pins, and 0.6 s without.

`TestAFleetIsPinnedWhileMetersKeepMoving` has the real client and table of holds, on stub nodes, with 2,000 stirs and 500 changes of leader a second and one silent node.
It pinned 20,000 ranges in two attempts and 5,142 calls, and 70,000 on 3,000 nodes in two and 18,000, while no move waited over 0.2 s. Whole simulated nodes have been tried with only 65 ranges.

## What went

The watch of the empty feeder and its memory of what it gave, the mender, totals in bands, the ledger of each range's share, the retaking of keys, the pull's own order and look, and the keepers' memory of what each delete took.
What stays is for short reads: a read by meter still follows a moving reading, and a total by meter takes its marks from its own frames.

A pin stores nothing and changes no log, so it does not wait for version 6, but only until `status` has every node on the new program. An operator may stay there for days. Earlier, a range might have one keeper that can pin, and its restart would fail a pull.

The price is paid before that, with the one check and no pins. There a long answer now fails for any delete or move in its keys and times, where some used to be spared. And a suspect answer is read again whole, where some read only the ranges concerned.

## Wrong guesses

- `node leave` waited up to nine minutes for a stalled reader, since its pins kept files that the ranges asked about. That was first only documented, until `TestQueryOutlivesTheMoveAndCleanUpOfItsRanges` failed. A leaving node now gives its pins up once it has handed everything over.
- A footprint with no keys gave an empty answer and no error, since a scan passes over what is not pinned. The simulator's test of every plan caught it.
- The calls that let go of pins were cancelled with their query, and left pins on slow nodes. They now outlive it.
- A read that waits for the empty feeder took a later frame's higher stamp for a new move. But stamps are of a frame's own keys, so it began again without end. The watch had hidden that. It now compares with what it has heard.

## Limits

- An increase, and a total of several feeders, keep all their pins to the end, since a meter's other feeders may lie anywhere.
- Two keepers' pins of a range may differ by plain writes. So a later pass may lack a new point that an earlier one had.
- A client that cannot reach a range's leader cannot have it hold, and may then find no moment without a stir.
- A long answer reads its first MiB twice, and makes its search twice.
