# The open routes answered other origins and hosts

**Found by** a model testing the guards.

**How it showed.** `/health`, `/ready` and `/ping` answered another origin's page, and any `Host` on a node without credentials.

**Cause.** Those checks came with the check of the token, which open routes skipped.

**Fix.** Every route passes the guard, and an open one is spared only the token.

**Test.** `TestOpenRoutesRefuseOtherOriginsAndHosts`.
