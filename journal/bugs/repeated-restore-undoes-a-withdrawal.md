# A repeated restore undid a withdrawal

**Found by** a model testing the operator's tools.

**How it showed.** A restore gave a channel's declaration, and was interrupted. An admin withdrew that, and ran the restore again. It was back, and an increase was 12 with no mark, in place of an estimated 31.

**Cause.** Each run gave whatever the declarations in force lacked, and there a withdrawal looks like none.

**Fix.** It leaves out those that the cluster's history withdraws, also before the restore began.
A backup whose declarations were in doubt still passed that on at each run, even after `declare confirm`, since the history could not show which doubt was confirmed.
The entry now names its backup, and each backup's is made once. It is made even if the cluster has a doubt of its own, or a confirmation of both would be undone.

**Tests.** `TestARepeatedRestoreLeavesADeclarationWithdrawn` and `TestARepeatedRestoreLeavesDeclarationsConfirmed`, which fail without the fixes.
