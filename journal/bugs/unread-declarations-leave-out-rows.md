# Figures lack rows while the declarations are unread

**Found** by reading the manual, which admits it. **It is open.**

**How it shows.** A load is declared with an interval of a day, and a meter has one reading. A client that cannot read the declarations gives no rows for the hours in which that holds: 5 of the answer's 10.
The rows that it gives are estimated, but it names no gap.

**Cause.** Declarations decide how long a reading holds, and so which buckets have rows. A row that is absent cannot be marked. Only an answer with no row at all fails.

None of these was built.

| option | verdict |
|---|---|
| Fail all figures meanwhile | A query of sound ranges is owed an answer while the first range is down. |
| Fail only where rows can be lacking | Any absent meter or channel, and any empty bucket, could have one. So that is every answer by meter, and any total with an open end. |
| Hold each reading as long as any declaration could | It invents rows that the calm answer lacks, for every silent meter. |

A client that has read the declarations before goes by those, so it takes a new client or a declaration that it has missed.

**Test.** `TestKnownBugATotalLacksRowsWhileDeclarationsAreUnread`.
