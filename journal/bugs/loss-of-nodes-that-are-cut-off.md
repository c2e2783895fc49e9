# Nodes that were only cut off served on after their loss was accepted

**Found by** a model testing the core on 11 processes, with four to six of them cut off.

**How it showed.** In 2 of 2 runs, after `loss resent`, the old side gave stale answers as whole, and acknowledged writes that then vanished.

**Cause.** An accepted loss takes the operator's word that the seats are gone. Three that run are a majority, and know nothing of it.

**No fix exists.** Three seats that hear nothing of the other two cannot tell whether those have died, and then they owe service, or have been told to go on alone.
The two and the command cannot tell the three's silence from their death. So either a range stops at two failures, or no loss can be accepted while a machine is silent, or both sides serve.
A lease does not help, since the three would have to renew it with someone outside their own majority, whose death would then stop them.

**What was done.** The command warns before it gives consent, and so do its help and the advice in `status`. It refuses any cut that it can see: a named node that is silent to it but heard by
another, or three seats with a log that run out of reach of a fourth. It looks for 8 s, since idle nodes are slow to miss a partner. The second sign matters where the three were forgotten earlier.
Five cut-off seats [keep their range](given-up-range-comes-back.md).

The old side already ended when it met the new, even if it had split and replaced the survivors. In the simulator that took 0.1 to 3.3 s from the mending of the network (32 runs).
On 11 processes, at least two of eight such losses of three or four nodes still cost a write or gave stale answers. Those that were looked at came within a second of the mending.
The loss of five was not completed, as a range had no other seat.

**Test.** `TestNoLossIsAcceptedOfNodesThatAreSeenToBeCutOff`, `TestNodesThatWereOnlyCutOffStopServingWhenTheyMeetTheRest`. `TestWritesThatCutOffNodesTakeOnceDeclaredLostAreOnlySetAside` shows the [limit](../../docs/operating/disasters.md#limits) that remains.
