# A delete hid that a large query gave a reading twice

**Found by** a model testing the fix that gives a reading once while it is sent again with its feeder.

**How it showed.** A query of `all` passes more series with no feeder than it can remember. One that it forgot is sent again with its feeder, and is deleted before the query ends. The answer has both values, and status 200.

**Cause.** At its end such a query looks for replaced copies among what it forgot, and fails if there is one. The delete has removed that copy.

**Fix.** The query also [asks what deletes those keys have had](total-has-a-replacement-and-its-copy.md), and fails if one may have taken a replaced copy.

**Test.** `TestAForgottenReadingThatIsReplacedAndDeletedComesOnce`.
