# A wrong token looked like an outage

**Found by** a model testing the connectors.

**How it showed.** With a wrong token, a query with `where` failed as unavailable, and sent its user to `meterline status`. So did listings and pulls of attributes and exchanges.

**Cause.** Those read the declarations first, and that read kept only that it had failed.

**Fix.** It keeps a denial, and the gate of all such readers fails with that.

**Test.** `TestAWrongTokenIsDeniedWhereRecordsAreRead`.
