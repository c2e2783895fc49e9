# The retention could not be set while disks were full

**Found by** a model reading the code.

**How it showed.** `meterline retention 1h --yes` was refused with "disks are full", though it is the way to free them.

**Cause.** A setting's entries were refused as any write is.

**Fix.** They may use the room that a node keeps back, as a delete does. Where something else takes the ballast's room too, the log goes on in its [reserves](restarts-on-full-disks-stop-queries.md).

**Test.** `TestRetentionCanBeSetWhileDisksAreFull`. `TestRetentionCanBeSetAndNodesRestartedWhileNoFileCanGrow`. `TestRetentionCanBeSetWhileDisksTakeNoByte`, whose disks refuse even to overwrite, is expected to fail.
