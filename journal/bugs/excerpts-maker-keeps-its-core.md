# An excerpt's maker kept its core, and so did those who waited for it

**Found by** a model reading profiles of an outage's burst. One making held its turn for 26 to 56 ms.

**Cause.** `makePages` never gave way, and other scans waited for its lock with their turns.

**Fix.** It gives way as any scan does. Others stand aside until its pass ends, and take no lock: one that was handed on would be held while its owner queued for a core. They share the next pass, so each waits for two at most.

**Test.** `TestAnExcerptsMakerGivesWayAndThoseWhoWaitForItStandAside`.
