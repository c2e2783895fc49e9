# A restore gave the ids too late

**Found by** a model testing restores.

**How it showed.** Collectors wrote to a new cluster while a backup with ids per feeder was verified. A meter with no feeder overwrote its namesake on feeder 7: 47 of 62 acknowledged readings were left, with no mark.

**Cause.** The declarations were given only after the verifying, which can take hours.

**Fix.** The ids are given just after the claim. Until every range goes by them, the claim guards all keys and times.

**Cost.** Writes get 503 for that moment, and for longer if the command is killed just then. A restore of a damaged backup leaves its ids declared.

**Left.** `declare ids undeclared` on a new cluster is no choice that a restore can see, so it still gives the backup's.

**Test.** `TestLiveReadingsGoByTheBackupsIDsWhileItIsVerified`, which failed without the fix.
