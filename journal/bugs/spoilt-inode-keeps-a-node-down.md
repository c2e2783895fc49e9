# One spoilt inode kept a node from starting

**Found by** a model testing replicas.

**How it showed.** On ext4, the node exited at every start with `bad message`.

**Cause.** The store took only EIO for damage, and any other error ended the start.

**Fix.** EBADMSG and EUCLEAN are damage too, for the store and for backups. Other errors still end the start: a wrong owner of the folder must not write off every file.

**Test.** `TestAFileWithASpoiltInodeBecomesAHole`.
It failed when [the fix was taken out](../restored-checks.md#fixes-taken-out).
