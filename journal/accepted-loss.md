# Accepted losses

## The problem

After `node forget --accept-loss` on three lost machines, a query returned 11% of the points and called the answer whole. The command
printed the keys at risk once, and nothing remembered them. Promise 5 was broken for everyone but the operator who saw that line.

## Where the mark lives

| option | verdict |
|---|---|
| A list in one reserved range | Every query would need a second read check, and that range may be among the lost. |
| A flag on each seat that was cleared from too few disks | Only the first emptied seat knows. Once it is cleared the second counts two lost disks, which is within the promise, so the flag would have to spread through surveys, rejoins, votes and read checks. |
| The range's replicated state, set by a log entry | Chosen. Snapshots, splits and moves carry it with no code of their own, and a read check cannot pass without applying it. |

There were three ways to go on after a loss, and only two wrote an entry. Salvage gives up history, and Reseat replaces a dead majority.
The third was easy to miss: three machines come back with empty disks, and simply install the best log that is left. If a keeper survived,
nothing was salvaged either, and the range lacked its latest writes with no trace. Now an emptied seat installs only a log that
marks the loss. If there is none, it has the survivors stop, and the one with the best log appends a Rewind entry, as for Reseat.
With that step switched off, `TestNoAnswerLooksWholeWhileALossIsBeingAccepted` finds the missing point; it is one of the planted bugs.

Seed 33 of that story found a hole in this. A leader that outlives its majority has the emptied seats' requests to rejoin in its log. Rewind commits
those too, so each seat was admitted at an entry before the mark, and the three elected a leader of their own. No entry before a loss admits anyone now.

A scan opens its files some time after its read check. A hole could be written off in between, and the scan would then have neither the hole
nor the mark. So a grant records the holes of a keeper that has any, and the scan is refused if they have changed.

A wrong guess: that the other keepers need only fill their holes from the salvager. One that had lost a newer layer kept its older ones, and gave
565 points where the others gave 455. Now every other keeper drops its store at a salvage and copies the salvager's, and so does one that returns later.

## How narrow

| | mark | why no narrower |
|---|---|---|
| A majority is lost | The range | A lost entry may have held any of its keys. |
| History is lost, and the log is whole | From the first hole of the fullest keeper to its last | One span is enough for a copy that broke off, and for one bad block. |
| Time | All | A write may be of any age, so "the latest writes" are not the latest readings. |
| The directory | Until it is rebuilt and no range of points is marked | An entry comes back from its meter's points. If those are lost too, only the directory's mark shows that a meter's answer may be short. |

## Asking nodes, not ranges

`forget` used to walk the ranges in key order, with a search for each: 11 to over 60 s with 400 ranges after a blackout, under load.
It now asks every node once. Each reply names the node's partners and its neighbours in the tree of machines, so the client reaches all of them in
a few round trips, 512 at a time, and no range has to be up. On nine processes with 467 ranges, under light writes, `forget --missing` for two took 59 ms, and every range answered after 6.7 s (one run, three busy cores).
With 3,000 mock nodes on loopback, 70,000 ranges and 60 silent nodes it took 3.0 s, of which 2 are the wait for those. The same roster lists and lifts the marks. Orders still name seats and not nodes,
so a late one cannot strike a later seat of the same machine.
