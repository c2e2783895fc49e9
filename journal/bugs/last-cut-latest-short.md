# `last` ended a query of latest readings at the asker's clock

**Found by** a model reading the code.

**How it showed.** In a unit test, `latest` with `last` got the asker's time as its end. With a slow clock that hides true readings, though `last` is to have no effect.

**Cause.** `last` fills in a missing `to`, and the client asks for the present only if there is none.

**Fix.** For `latest`, the end stays open unless `to` is given.

**Test.** `TestLastHasNoEffectOnLatest`.
