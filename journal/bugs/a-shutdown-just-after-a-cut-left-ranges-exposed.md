# A shutdown just after a cut left ranges exposed

**Found by** `featurecheck.py --ids unique --seed 12100`, in three runs of four at 1d8fd2f9, when a model first ran it on version 7.

**How it showed.** Two of ten nodes were cut off for 4 s. `shutdown` came as the cut healed, and stopped all ten. Nine were started again, and 16 of 52 ranges waited for the tenth, as after a blackout. Nothing was lost.

**Cause.** Every node answered the command, but their heartbeats had yet to pass, so they still took each other for silent. A seat leaves a silent partner out of its farewell. With another machine away, too few could vouch.
The command waited for nodes that were heard and had not answered, but not for the reverse. Release 0.6.0 has the same code. The command warns of such ranges on standard error, which the check drops.

**Fix.** It also waits, for the same 8 s at most, while a node calls a partner silent that has answered.

**Test.** `TestAShutdownWaitsUntilNodesHearAPartnerThatIsBack`. [The runs](../checks-of-version-7.md#the-whole-set-of-scripts-at-1d8fd2f9) are with the other checks.

**Cost.** While nodes are cut off from each other, but not from the command, a shutdown takes 8 s longer.
