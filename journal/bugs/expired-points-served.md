# Expired points were served after an outage

**Found by.** A model checking records of clients' requests.

**How it showed.** With a retention of 10 s and 40 s down, the first answers had a point 31 s after it had expired.

**Cause.** Keepers answer with no leader, and only a leader moves the horizon.

**Fix.** A keeper whose own clock says that a step is 5 s overdue holds its reads for it, for at most 5 s. It does not refuse for good, or one fast clock, or an outage of the first range, would stop its queries.

**Test.** `TestNoAnswerAfterAnOutageHasWhatExpiredInIt`.
