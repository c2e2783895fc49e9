# Machines that moved stayed out if their seed was a spare

**Found by** a model testing the operator's tools. It came with [the rule against copies](original-takes-its-copys-history.md).

**How it showed.** Three of a range's nodes moved, with a live spare in `--join`, as the manual allows. The range never returned.

**Cause.** A moved seat needed a peer to vouch for it, and only its seed could. Nobody asked that seed.

**Fix.** The mover says itself that it is linked: that `--join` leads from it to a node which has not moved. No node of a copy can say so.

**Test.** `TestMachinesMoveWithOnlyASpareToJoin`.
