# A repeated restore undid a withdrawal

**Found by** a model testing the operator's tools.

**How it showed.** A restore gave a channel's declaration, and was interrupted. An admin withdrew that, and ran the restore again. It was back, and an increase was 12 with no mark, in place of an estimated 31.

**Cause.** Each run gave whatever the declarations in force lacked, and there a withdrawal looks like none.

**Fix.** It leaves out those that the cluster's history withdraws, also before the restore began.
A backup whose declarations are in doubt still passes that on at each run, even after `declare confirm`. That only marks answers, and the history cannot show which doubt was confirmed.
It is still open, and `TestKnownBugARepeatedRestoreDoubtsConfirmedDeclarations` shows it.

**Test.** `TestARepeatedRestoreLeavesADeclarationWithdrawn`, which fails without the fix.
