# `purge --wait` could run out of time without saying what was left

**Found by** a CI run of 804105a on busy cores, where `TestPurgeDoesNotWaitForDeletesThatComeAfterIt` got only "waiting for node ...: context deadline exceeded".

**Cause.** If the time ended during a round of questions and not between two, that round's error replaced the last report. It blamed a sound node.

**Fix.** The wait ends with the last whole report. The test that failed is unchanged.

**Test.** `TestAWaitForAPurgeThatEndsWhileAskingSaysWhatWasLeft`.
