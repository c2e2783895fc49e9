# A node that was cut off wrote by old buckets and ignored tags

**Found by** a model testing overloads and faults.

**How it showed.** One node of five was cut off. The admin removed the bucket `staging`, and ignored a tag. When the cut healed 16 s later, that node gave 204 to a collector of `staging`, which overwrote a saved reading. It also stored a channel with the tag.

**Cause.** The cache of a setting took a failed read for a recent one, and gave its last value, however old. [An earlier fix](removed-bucket-accepted.md) had left that so that writes would outlast an outage of the first range.
Gateways and `meterline write` had the same cache, and a restore's wait of five seconds relied on it.

**Fix.** The cache gives no value that is older than asked for. Each range of points holds a copy of both lists, which stands in for the first range. [The options and costs](../stale-settings.md) have a file of their own.

**Tests.** `TestAGatewayThatMissedAChangeFollowsItWhileTheFirstRangeIsDown` has real processes. `TestAGatewayThatWasCutOffLearnsOfAChangeFromAnyRange` and `TestAChangeOfBucketsThatMissesASideOfAPartitionIsNotAcknowledged` part a simulated cluster.
`TestCacheGivesNoValueThatNothingHasConfirmed` has the cache alone.
