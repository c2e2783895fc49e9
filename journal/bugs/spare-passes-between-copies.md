# A node with no seat passed between a cluster and its copy

**Found by** a model testing the operator's tools. The release has it too.

**How it showed.** A drill's spare nodes became gateways of the live cluster, so a delete that was sent to the drill removed live points. In the other order, the live cluster's spares
joined the drill, and the writes that they acknowledged went with it.

**Cause.** Only a seat recorded a node's address, so a spare could not know that it had moved. And it had no partner that a stranger could displace, so it took routes from any caller.

**Fix.** The hints record the address. A spare that has moved looks for its original, drops its hints, and waits for `--join` to link it to the cluster. One that has stayed ignores unknown callers that are not linked.
Hints of earlier releases have no address, so they count as moved.

**Test.** `TestASpareOfTheOriginalNeverJoinsACopy`, `TestASpareOfACopyNeverJoinsTheOriginal`.
