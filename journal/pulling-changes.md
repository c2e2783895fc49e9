# Pulling changes

[The ranges' record](changes.md) says what has changed. This is about giving that to a program that knows only tables.

## A deletion as a row

A range records a delete as a span of keys, cut at its own bounds. Only the last of these was built. The others fell on reasoning.

| option | why not, or why |
|---|---|
| A row for each deleted point | The points are gone, and their times with them. |
| Names with wildcards, joined by equality | The easiest SQL. It cannot say `14..20`, nor the half of a feeder that one range has deleted while another has not. |
| The keys in hex | Exact, but every mirror would have to encode ids as we do. |
| **The first names, and the names to stop before** | Exact and readable. The order of ids takes one line of SQL. The end of a feeder or meter is named by the next id that could exist. |

A first pull could begin with a deletion of all, so that it could be applied to an old copy. It does not, so that its rows are just those of an export.
For that reason an empty cursor, in a file or in a request, is refused and not taken for none.

## Where HTTP puts the cursor

A header comes before the rows, so a cut answer would have one. A trailer is out of reach of most clients. So it is in the body, last.
In a table that takes a row with no value, which a program would take for a deletion, and with empty bounds for a deletion of everything. It was given an empty window.

## Cost

Points go through the writers of `query`, with the further columns null. For a first pull of the demo's points, 200 MB as CSV, the command's CPU was, in one run each:

| | CSV | JSON | Arrow | Parquet |
|---|---|---|---|---|
| `query --all` | 0.22 s | 0.35 s | 0.13 s | 1.15 s |
| `changes --all` | 0.23 s | 0.32 s | 0.12 s | 1.48 s |

## What failed

The new cursor's draft was at first opened before the pull, so that a wrong path showed early. `meterline changes | head` then left the draft behind. It is now only tried beforehand.
