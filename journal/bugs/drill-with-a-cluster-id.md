# The restore drill hung in a shell that named its cluster

**Found by** a model testing the manual's procedures.

**How it showed.** With `METERLINE_CLUSTER` set, as the manual advises, the drill's `status --wait` refused the scratch cluster and went on waiting.

**Cause.** The drill cleared the credentials, and not that.

**Fix.** It clears it.

**Test.** `TestRestoreDrill` now sets the variable. Without the fix it had not ended after 200 s.
