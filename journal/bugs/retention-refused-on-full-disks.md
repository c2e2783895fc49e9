# The retention could not be set while disks were full

**Found by** a model reading the code.

**How it showed.** `meterline retention 1h --yes` was refused with "disks are full", though it is the way to free them.

**Cause.** A setting's entries were refused as any write is.

**Fix.** They may use the room that a node keeps back, as a delete does. A disk that takes no byte at all, even once the ballast has gone, can still log nothing.

**Test.** `TestRetentionCanBeSetWhileDisksAreFull`. `TestRetentionCanBeSetWhileDisksTakeNoByte` is expected to fail.
