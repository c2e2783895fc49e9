# A stuck range shut out other ranges' writes

**Found by** a model reading the code.

**How it showed.** With over 512 KiB waiting for one range, 100 ms without another write made the node refuse all.

**Cause.** The door shut when no write had been prompt lately. Once it was shut, none could be.

**Fix.** It shuts only if a write was also saved late within the last half second. While none is saved at all, the ranges' queues and the memory for calls are the bounds.

**Test.** `TestAStuckRangeShutsOutNoOtherAfterALull`.
