# Under the systemd unit no backup to a folder succeeded

**Found by** a model testing backups.

**How it showed.** The backup failed with "read-only file system".

**Cause.** `ProtectSystem=strict` left the folder visible and read-only, and only a refused listing passed the work to the command.

**Fix.** The unit has `ReadWritePaths`, and a node that may not use the folder leaves its task to the command. The unit was not run under systemd.

**Test.** `TestATaskThatMayNotWriteIsLeftToItsCaller`.
