# A LIMIT skipped the check of a range that had been down

**Found by** a model that was mending the check for refilings, by reading it.

**How it showed.** Only in a test. A range was down when a long answer began, and back when the answer reached it. A reading was refiled from there, and the answer ended well at its limit.

**Cause.** An early end left out every range that had been silent at first, on the belief that the read had stopped short of it.

**Fix.** It leaves out only those that the read did not reach. That costs nothing.

**Test.** `TestAnEarlyEndChecksARangeThatWasDownAtFirst`, seen to fail without it.
