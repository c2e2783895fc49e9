# A delete hung a leader that was passing the lead on

**Found by** a model sweeping the simulator after the fix for late deletes, which caused it. No release had it.

**How it showed.** Two sweeps of `meterlab sim --erase` grew to 36 and 90 GB. Seed 7002033 showed it at 8a036e6.

**Cause.** Raft declines proposals during a transfer. Proposing marked the seat for another pass even so, and each pass proposed the delete again.

**Fix.** Only a proposal that was taken asks for another pass. A turn that does not end now panics, so that a node is restarted and a test fails.

**Test.** `TestADeleteThatMeetsAHandOverHangsNoNode`.
