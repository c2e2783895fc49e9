# With two nodes down, one slow clock held up a new retention

**Found by** [fault runs with wrong clocks](../the-present.md). A model then [refuted](../limits-rechecked.md#a-new-retention) the argument that no fix exists.

**How it showed.** The command failed, and points that were past the period remained.

**Cause.** A range begins a period at a time that three seats have reached, and forgot the clocks of silent ones.

**Fix.** Each node keeps its partners' last times, and adds what its own timer has counted since. If the running seats leave a new period over a minute short, the leader takes a time that four of five have reached by those.
It never goes past the admin's clock. The time travels in the envelope's count, which was zero with no retention and which earlier programs then ignore, so no format has changed.

**Rejected.** Three of five. A clock that was last heard fast may have been put right, and would make a third beside two that go wrong later.

**Cost.** Eight bytes in each envelope. Points could go early if the admin's clock and two running ones are fast, and so are either both silent ones or the leader's timer.
The command still fails, and names the clocks, if the leader's node has not heard the silent ones since it started, or if two clocks are slow and a third node is down.

**Tests.** `TestOneSlowClockHoldsUpNoNewRetentionWhileTwoNodesAreDown`, simulated, failed without the fix. `TestAClockThatWasLastHeardFastMakesNoThird` guards against the rejected rule.

The longer envelopes shifted the first seed of `TestSeedsWithChangingIDs`, which then failed. The simulator was holding up all nodes' jobs during its check of service, so a saved write waited over 2 s for its debt,
and its tiny retry table forgot the writer. [The promises allow](split-leaves-a-saved-write-unknown.md) `ErrUnknown` for that. In just that case, the check is now made again, so it is looser there. A model that did not write the change has checked it.
