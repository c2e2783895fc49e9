# Drops freeze the keepers, and fill their memory

**Found by** models testing writes, upkeep and replicas.

**How it showed.** Resending 73,000 readings with their feeder stopped nodes for up to 13 s. With one keeper down, the other seats passed `--memory`.

**Cause.** Each span of a drop was a deletion, which copied and searched all earlier ones on the loop. The manifest's check for ended deletes was quadratic too.
Each drop was also a checkpoint, whose snapshot stayed until the floor passed it.

**Fix.** An entry's spans are one sorted set, which the manifest still stores flat. A turn feeds about eight deletes. A seat keeps four snapshots, and reads a delete's spans from the log.

**Costs.** The log may be trimmed later. Files are rewritten without the usual wait once 4,096 spans have gathered.

**Tests.** `TestAnEntryOfManySpansIsOneDeletion` and `TestAFloorThatStandsStillKeepsFewSnapshots`.

**Left open.** Beside a hole no deletion retires, so nothing bounds the spans that wait. A manifest with over 1,048,576 of them [could not be read](long-manifest-is-damaged.md). Each new view still costs layers times entries.
