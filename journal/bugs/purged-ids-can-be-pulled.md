# A purged meter's id can be pulled

**Open.** The manual has always listed it among what `purge` does not count. A model that read the project's records counted it as a bug.

**How it shows.** A pull of changes with a cursor from before a delete has the meter's id, channels and times, also after `purge --wait`. A first pull does not.

**Cause.** That is how a copy learns what to erase. Ranges keep about the last thousand deletes, and do not know which copies have pulled.

**Considered, and not built.** `purge` could log an entry that widens each delete to its feeder. Every copy that had not yet pulled would then drop that feeder's history and fetch it again, after each erasure.
Where no meter has a feeder, that is all of the data. The id would still be in the directory. Forgetting the deletes would refuse those copies' cursors instead.

**Test.** `TestAPurgedMeterIsNamedInNoPull` is expected to fail.
