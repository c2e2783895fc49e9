# A delete of other times turned a write back

**Found by** a model reading the code.

**How it could show.** Corrections with no feeder are looked up again whenever a delete turns them back, so very many could time out beside a stream of deletes.

**Cause.** A leader remembered its deletes' meters, and not their times.

**Fix.** It remembers both, which costs 16 bytes for each delete.

**Test.** `TestADeleteSparesItsMetersOtherTimes`, seen to fail without the fix.
