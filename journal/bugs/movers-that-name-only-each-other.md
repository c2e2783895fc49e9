# Nodes that had moved passed for dead

**Found by** a model reviewing the fixes for copies. The release served again at once.

**How it showed.** Three of five nodes moved, with only each other in `--join`. Their ranges stayed down, and `status` on either side advised forgetting the other, all of which were running.
With `--accept-loss` that advice gives up data which is whole.

**Cause.** They are [kept out](drill-writes-reach-the-original.md) until `--join` links them. A seat saw only that they were silent.

**Why they must stay out.** Stop a cluster, and start two nodes where they were. Start the other three folders at new addresses, with each other in `--join`. If those folders were moved, it is a move.
If they were copied, it is the manual's drill with `node separate` forgotten, and the originals may start a minute later. Every disk, flag and message is the same in both, so no rule can serve the one and refuse the other.
Serving sends the drill's writes and deletes to the live cluster, as the release did. Waiting costs one restart.

Two narrower rules fail for the same reason. A clean stop leaves the same folder whether it is then copied or moved. That the old address is silent says only that the original has yet to start.

**Fix.** A node remembers whom it has turned away in the last 4 s, and answers them, so that both sides know that the other runs. A range's problem then names the node to restart and the address to give it.
`node forget` refuses such a node, also with `--missing` or `--accept-loss`. One restart links all the movers.

**Cost.** While an unseparated copy calls under the name of a machine that is really gone, that name cannot be forgotten. Stop the copy first.

**Since.** [Stamps](../stamps.md) tell the two apart, so movers rejoin unaided. The advice remains for a node that has missed its cluster's move.

**Test.** `TestMoversThatNameOnlyEachOtherRejoin`, `TestMoversThatNameOnlyEachOtherNeedNoOperator`, `TestNodeThatMissedAMoveIsToldTheStepThatWorks`.
