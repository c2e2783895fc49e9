# A reader that paused got a readable part of an answer

**Found by** a model testing leads from the connectors.

**How it showed.** After a pause of 35 s the body stopped in mid-row, with no spoilt ending.

**Cause.** The write's deadline cut a piece, and nothing can follow a cut chunk or TLS record.

**Fix.** The deadline now ends the query and frees its memory, while the write goes on. The ending waits behind it for an hour, in a pool of its own. Summaries and listings are held for `partial=true` only up to one piece,
since held text has no writer left to end it. It costs a copy and a goroutine for each piece. What cannot be fixed: no prefix of a CSV file is invalid by itself, so a reader whom the ending never reaches has only the broken connection.

**Test.** `TestAReaderThatPausesTooLongStillGetsTheSpoiltEnding`.
