# A correction left the copy with no feeder as it was

**Found by** a model testing connectors.

**How it showed.** A batch had a reading under a feeder and then with none. The value stored earlier with none stayed.

**Cause.** Meters that never had a feeder were not looked up.

**Fix.** A reading to which the batch gives its first feeder is looked for under the empty one too.

**Test.** `TestReadingSentWithAndWithoutAFeederIsOne`.

**Later.** Once [no answer gave a replaced copy](reading-stored-twice.md), there was no need to correct it, and that look-up went.
