# Batches of moved meters

**The problem.** With unique ids a moved meter costs 15 to 80 times a plain point, and each part of an HTTP body had 3.5 s whatever it cost.
A repeat had to do most of the work again, so [a large body could fail at every try](bugs/vast-batch-of-moves-outlasts-its-time.md).

**The choice** has two halves, in `write/progress.go`.

1. *The time counts from the last piece that was saved,* if that piece took turns or the write has more rounds to go. Pieces are finite, so a write still ends.
2. *Moved meters go in strides.* The first is about 450 meters. Each next one is sized to take half of the time, and at most eight times as large.

A caller's own deadline is never put off. Nor is time that has run out, since the node may have been paused. Each attempt still looks for a hang-up first.

**Each by itself.** The first guess was that the first half would do, and in the simulator it did not. A piece is acknowledged only once its debt is paid, and 3,000 slow moves were one piece.
That took over 50 s with no sign of progress, where 100 took 3.6 s and 300 took 20. Strides alone gain nothing, as they only add rounds.

| option | why not |
|---|---|
| Any saved piece counts | A plain write with one range down and one slow would get its 503 late. |
| Look-ups and yields count too | Two writers can take a turn from each other for ever. And the long silence is the payment. |
| The leader reports its payer's progress | It needs a new field, and so would not help before an upgrade is finished. |
| Smaller parts of a body | Tried before. Plain bodies would pay for it in round trips. |
| Strides that begin large, and shrink after a failure | The first try fails, and its debt still holds up the repeat. |
| A context whose deadline moves | `context.Context` forbids it. Each renewal makes a successor. |

**Real processes.** Five nodes, one reading for each meter, 500 meters to a feeder. Each cell is one run over HTTP on a busy machine, in seconds: moved, then corrected on a third feeder, then on any of the three. A 503 was tried twice.

| meters | cores | before | after |
|---|---|---|---|
| 24,000 | 1 | 2.2, 503, 503 | 1.9, 7.8, 7.0 |
| 48,000 | 1 | 503 and then 4.4, 503, 503 | 5.2, 12.9, 13.9 |
| 24,000 | 4 | 0.7, 2.1, 1.7 | 1.3, 3.5, 2.1 |
| 48,000 | 4 | 1.9, 4.6, 3.9 | 2.2, 4.3, 4.0 |
| 120,000 | 4 | 7.7, 503, 503 | 15.1, 18.7, 18.0 |

The Go client, on one core, took 2.1, 6.8 and 7.6 s for 24,000, and 5.9, 10.4 and 13.1 s for 48,000.

**The price.** A batch that fitted its time before can take up to twice as long, since each stride sends and lists the rest of the batch again.
A sender that hangs up before the answer still gets nowhere with corrections.

**What failed.** The first version panicked in one of 152 seeds, where strides of one meter met a range that had named a familiar entry twice.

**One meter on several feeders** still takes its turns one after another, which can use up a caller's own deadline. By the code, each costs five syncs in a row: the entry, the yield, the points, the amendment and the payment.
To list all entries at once would save one of five, where the known bug's test needs half. Turns for different times cannot overlap either, since a yield voids any registration from before it. Neither was built.

A later reading found nothing small either. Only a turn that several feeders hold together would take them out of series, and a range's record and its payers count on one holder.
