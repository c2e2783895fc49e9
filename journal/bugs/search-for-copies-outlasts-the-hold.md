# Beside many meters with no feeder, a feeder that was being written could not be deleted

**Found by** a model testing queries and deletes.

**How it showed.** With 150,000 unrelated meters on the empty feeder, none of ten HTTP deletes of a live feeder passed. With 300,000 the command took 43 s.

**Cause.** The search for replaced copies looked up every meter of the empty feeder, while writes to the feeder waited a quarter of a second, and then voided the ticket.

**Fix.** If the empty feeder has 4,096 meters or more, the search goes by the meters of the delete's own feeders, unless those are over 16,384. It runs once for an HTTP delete, not three times. Nine of ten then passed.
A delete that is large on both sides still needs a `to` in the past, or its collectors stopped.

**Test.** `TestADeleteLooksUpOnlyItsOwnMetersAmongManyWithNoFeeder`.
