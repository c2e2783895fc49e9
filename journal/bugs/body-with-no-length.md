# A body with no length got 204 and was not saved

**Found by** a model reviewing the code.

**How it showed.** Chunks over HTTP/1.0, and a body with no length, were acknowledged with nothing saved.

**Cause.** net/http gives such a request an empty body, and an empty write succeeds.

**Fix.** A POST with neither a length nor chunks gets 411.

**Test.** `TestAWriteWithNoLengthIsRefused`.
