# Following feeders through scattered batches

With [the whole utility as scattered lines](where-the-time-goes.md), 13 to 16% of the servers' CPU went on picking followed feeders out of kept batches.
A gatherer's wave gives a range one batch with a few dozen series of each of hundreds of feeders. Its records can be read only from the start, so every client parsed all of it for every feeder that it followed.

| option | outcome |
|---|---|
| Stop at the feeder's end | Not built alone: it saves half on average. |
| Keep each feeder's points apart as they are applied | Not built: every write would pay, followed or not. |
| **The first reader marks places from which the parser can resume** | Chosen. The marks take at most a quarter of the batch's bytes, beside `ChangeBytes`. |

The least work is one pass over the batch, plus the series that are asked for. `BenchmarkChangesOfScatteredBatches` has 400 asks of a batch of 250 feeders, and took 113 to 121 ms before and 2.7 to 3.1 after (three runs each, in turn). Twenty-five of those 400 asks are distinct, so sharing replies could save more.
