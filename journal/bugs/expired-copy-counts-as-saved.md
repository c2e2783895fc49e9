# `write` counted an expired reading as saved

**Found by** a model testing readings with no feeder.

**How it showed.** A file had one new reading, and an expired one both with and without its feeder. `write` said that it had saved 2 points.

**Cause.** It took the refused points from the size of its batch. The client had merged the two copies, and so refused one.

**Fix.** `ExpiredError` says how many points were saved, and `write` and `import` go by that.

**Test.** `TestAnExpiredReadingWithAndWithoutItsFeederIsNotCountedAsSaved`.
