# A revoked token went on reading and writing

**Found by** a model testing the guards, and one testing the operator's tools.

**How it showed.** After the reload, an open export ran to its end with points written since, and an open upload was saved. A token given as the ignored user name `u=` was printed in the log of admin acts.

**Cause.** An HTTP request was checked once, as it began. Only upgraded connections watched their grant.

**Fix.** The guard cancels the request and its body when the grant ends, and breaks the connection once the handler has returned. Closing the socket at once was rejected: the saved body would read as a whole CSV file. The log leaves out `u`.

**Test.** `TestARevokedTokensRunningRequestsEnd`, `TestAnAdminActLogsNoToken`.
