# A node that stopped left a readable part of an answer

**Found by** a model testing the connectors.

**How it showed.** SIGTERM cut a CSV answer after 3 s. The saved body was a readable file with a fifth of the rows.

**Cause.** The port was closed under the running handlers, so they never wrote their endings.

**Fix.** After 3 s the requests are cancelled, and have 5 s more to write the ending. A reader that takes nothing in that time cannot be told in the body, since the process ends.

**Test.** `TestANodeThatStopsSpoilsTheAnswersThatItCannotFinish`.
