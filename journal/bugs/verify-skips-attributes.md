# `verify` called a backup with damaged attributes sound

**Found by** a model testing the operator's tools.

**How it showed.** With one bit flipped in a file of attributes, `backup verify` said "is sound", `backup prune --keep 1` removed the sound backup, and a restore failed after it had written the points.

**Cause.** The check ran on the parts of points. Of the meters' parts it read the exchanges, and only compared the sizes of the attributes' files.

**Fix.** Verifying, pruning and restoring run the same check on the meters' parts, whole, whichever feeders are asked for. A restore does so before it writes.
That alone would let one damaged file of attributes keep every reading out of reach. So `--partial` takes such a part for lost, and leaves the cluster's declarations in doubt.

**Cost.** One more read of the attributes.

**Test.** `TestDamagedAttributesFailEveryCheckOfABackup`.
