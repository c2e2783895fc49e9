# A partition was sometimes taken for a stopped process

**Found by** a test, in one run of the CI.

**How it showed.** `TestMeshRecoversSoonAfterAPartition` failed 1 of 40 repeats, and so it did at 5a2adf5.

**Cause.** The kernel gives a timeout to only one of a socket's reader and writer. If the reader had it, the writer got "broken pipe", which counted as a dead process (4 of 4 failures that we read).
So did a reset from a live peer.

**Fix.** A peer that hangs up is dialled again at once, and only a refusal counts. Behind a proxy that accepts for a dead node, its death now shows only by 0.9 s of silence.

**Test.** `TestAPeerThatOnlyHangsUpIsNotReportedAsStopped`. The first test, unchanged, failed 4 of 240 runs before and none of 240 after.
