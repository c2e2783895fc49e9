# An HTTP restore passed over its query string

**Found by** a model testing the operator's tools.

**How it showed.** `POST /v1/restore?feeder=3` with `overwrite` answered 200, and undid corrections on every feeder.

**Cause.** The paths for backups read only the body.

**Fix.** They refuse a query string, but for a restore's `yes`.

**Test.** `TestRequestsAboutBackupsRefuseAQueryString`.
