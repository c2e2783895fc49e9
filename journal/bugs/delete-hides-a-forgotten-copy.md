# A delete hides that a large query gave a reading twice

**Found by** a model testing the fix that gives a reading once while it is sent again with its feeder.

**How it shows.** A query of `all` passes more series with no feeder than it can remember. One that it forgot is sent again with its feeder, and is deleted before the query ends. The answer has both values, and status 200.

**Cause.** At its end such a query looks for replaced copies among what it forgot, and fails if there is one. The delete has removed that copy.

**Not fixed.** No fix has been tried. The query could also fail if the forgotten keys have had a delete, which a listing can already tell a total.

**Test.** `TestAForgottenReadingThatIsReplacedAndDeletedComesOnce` is expected to fail.
