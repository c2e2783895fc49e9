# One total with too many rows exhausted a node's memory

**Found by** a model testing the Go client, and another testing limits.

**How it showed.** `every=1s` with `total` or `increase` and no `from`, on a year of one meter, took a node of 512 MiB past 4 GB. The work went on after the caller had left.

**Cause.** Each frame was within the limit on rows, but the client joined all of a series' frames, and put them in the total, before it looked at the size.

**Fix.** The size is checked after each frame. So no step of the query does more than the limit's worth of work, and the caller's context is looked at between steps. It costs nothing.

**Test.** `TestOversizedTotalIsRefusedBeforeItIsGathered`.
