# A total counted a meter twice

**Found by** the project's own review, and shown by a model testing the Go client and queries.

**How it showed.** One reading a day with no feeder doubled a load, and so did alternating between two feeders, or a first point on a new feeder during the query.

**Cause.** Every feeder with a rhythm of its own was a meter, and the list of moved meters was made only before the read.

**Fix.** A reading with no feeder, or one that keeps an even rhythm with the others, goes on from the one before. Two meters whose clocks are half an interval apart give the same times as one that
alternates, so there the values decide; if those are alike too, nothing can. At first the list was made again after the read, which was repeated if it had grown. The total now [reads only the meters that it listed](moves-and-deletes-stop-a-total.md).

**Test.** `TestLoadDoesNotDependOnHowAMeterIsFiled`, `TestMeterThatMovesDuringATotalCountsOnce`.
