# A node with no cluster spoke for all

**Found by** a model testing collectors.

**How it showed.** The first machine of `--addr` had a new disk, and could not join. Every gateway failed `/health`, and `write` and `backup` failed.

**Cause.** Three callers took the first hello that came, and seeds are asked in order.

**Fix.** One function asks on until a member answers. `Info` reports a node with no cluster only if no other answers.

**Test.** `TestANodeWithNoClusterSpeaksOnlyIfNoOtherDoes`.
It failed when [the fix was taken out](../restored-checks.md#fixes-taken-out).
