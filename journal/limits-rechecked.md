# Six limits, checked again

Each of these was argued to have no harmless fix, because two histories with different right answers look alike.
A model that wrote none of the arguments tried to refute them. Unless a trial is named, it went by reading.

| limit | the argument | now |
|---|---|---|
| [A held HTTP write](bugs/late-http-write.md) undoes a correction | Claimed too much | Narrowed, and open |
| [A swap](bugs/higher-meter-passes-for-use.md) passes for use | Stands | Open |
| [A cut file](bugs/killed-export-reads-as-whole.md) is imported | Stands | Open |
| [An accepted loss](bugs/loss-undoes-a-delete.md) undoes a delete | Stands | Marked, and beyond the promises |
| [A blackout](bugs/blackout-waits-for-all-seats.md) waits for five | Stands if the machine is lost in the blackout | Open; narrowed by [`shutdown`](shutdown.md) |
| [A new retention](the-present.md) fails with two nodes down and a slow clock | Refuted if the two were heard before | Mended for that case |

## A held write

The argument left "exactly" the requests whose last byte came under 3.35 s ago. But a node also sees the bytes before the last.
A sender who states a `Content-Length` has the whole body, so a stall within it is a fault on the way. [Such a body is now refused](bugs/stalled-body-undoes-a-correction.md).

For a request that is held whole, nothing served:

| idea | why not |
|---|---|
| Refuse a body that was seen before | Correcting A to B and back sends one, as does loading a file again after a delete. A 400 makes collectors drop it, and a 503 never ends. A first arrival escapes. |
| The age of the connection | A proxy may connect late, and pools keep honest connections idle for minutes. |
| `Date`, or a proxy's own time in a header | The protocol demands neither. One slow clock would refuse all of that sender's writes. |
| The age of the readings | Corrections and backfills are old too. |
| An interim answer, to see whether the sender is there | The proxy takes it, and is there. |

A cut link alone did not show it. Twenty senders wrote into one and closed, and the link was mended after the corrections: none was undone.
That was on loopback. A link with delay, where the hang-up may come a round trip after the body, could not be tried.

A collector's own repeat breaks no promise. It is a new write, acknowledged after the correction. `TestAWriteThatAProxyHeldUpCountsFromItsArrival`.

## A swap

The two histories have the same readings at the same times, so only other data could part them. A swap need leave no gap, while every lost poll leaves one.
The meter need have no second register that falls, and one that is reset daily falls with no swap. Only the utility knows, and a declared exchange is how it says so.
`TestKnownBugASwapForAHigherMeterCanPassForUse`.

## A cut file

We tried endings on exports of 1, 4 and 50,001 rows, with pandas 3.0.6, Polars 1.44.2, DuckDB 1.5.1, pyarrow 25.0.0 and Python's `csv`.

| ending | readers that fail, or read something else, at some size |
|---|---|
| A blank line | Polars, `csv` |
| A comment | All |
| CR LF, or CR | DuckDB |
| The last value in quotes | DuckDB |
| `015` for `15` | DuckDB, `csv` |
| `15.0` for `15` | All |
| The last time in quotes, announced by `"time"` in the header | None |

So there is a mark that these readers ignore. But `awk -F, '$4 >= "2026"'` then silently leaves out the last reading of a whole export.
And no mark can be harmless: `head -50` gives the very bytes of a cut, so `import` would refuse a sample, and any filtered export that has lost its last row.
A length kept beside the file does not travel with a download or a pipe. Parquet and JSON already have endings.

Another program's file that ends in `10` below `99`, with no line end, is valid CSV. Refusing it refuses whole files. `TestACutThatLeavesAValidFileIsImported`.

## A loss undoes a delete

With two of five machines down, a delete is owed service, and only three disks can store anything of it. So no record survives those three, wherever it is put.
A larger cluster could list deletes in another range. That list could be short, so the mark would stay, and it would keep the ids that were erased.

No promise is broken: the answers are marked until `loss resent`. `TestADeleteThatOnlyLostDisksHadMustBeRunAgain` and `TestADeleteThatALossUndoesIsNeverUnmarked` stay ordinary tests.

## A blackout waits for five

C and D cannot know that A, B and E did not run on after them. Stamps miss a snapshot, and odometers miss two seconds, in which a write fits.
So the argument stands for a machine that was serving until the blackout. `TestARangeReturnsFromABlackoutWithoutOneMachine`.

It does not cover two other cases:

- **E was dead well before.** The log could record that E is out, and counts in no majority until three of the other four have stored its return.
  Every later entry is then on three of A to D, so one current disk has it, and a survey of those four is enough.
  But if C and D fail just as E returns, the range stops with only two seats down. With a spare node, repair already replaces E.
- **The whole cluster was stopped on purpose.** Four seats could store an entry that closes the range, which only four may open again.
  Two sets of four share three seats, one of them current. So four that all report it closed may go on. That needs a command that stops a cluster.

Both change who makes a majority. Both [have since been modelled](shutdown.md). The second is built in another form, and the first cannot be.

## A new retention

With two nodes down, one slow clock was said to look like two fast ones. It does only because the absent nodes' clocks are forgotten:
they agreed with the two in the first history, and with the one in the second.

Nodes [now remember them](bugs/slow-clock-holds-up-a-new-retention.md). The argument still holds for nodes that the leader has not heard since it started.
