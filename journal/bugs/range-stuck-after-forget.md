# A range stayed down after `node forget`

**Found by** a model checking a record of clients' requests, once, at 4e56569.

**How it showed.** Two nodes were paused, all were killed, and those two were forgotten. One range waited for them for the five minutes that were left, while `status` said that it was electing a leader.

**Cause.** Probably that an order is now only in the memory of the seats that were given it, so a seat that a later split makes lacks it.

**Fix.** Not tried, and nor was a second `node forget`.

**Test.** None yet.
