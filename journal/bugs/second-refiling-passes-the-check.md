# A reading that was refiled twice was in no place

**Found by** a model testing the core, which paused a gateway in its closing check.

**How it showed.** A reading went from feeder 9 to 1 during an export, and on to 2 during the check. The answer was whole, and lacked it.

**Cause.** The check heard what had changed, and then looked whether feeder 1 had the reading now.

**Fix.** After a look that finds nothing, it asks those keepers whether a delete has taken the reading from there since the query began.

**What it costs.** One more call for each suspect meter.

**Test.** `TestALongAnswerFailsIfAReadingIsRefiledTwice`, seen to fail without it.
