# A list of buckets that was held up undid a later one

**Found by** a model reading the code.

**How it showed.** A `PUT /v1/buckets` that a proxy delivered late replaced the list that had been set since.

**Cause.** The request carried no fence, so it was a new change.

**Fix.** It needs a `yes`, as a change of retention does, which covers the list and the setting's last claim. Programs must send two requests.

**Test.** `TestAListOfBucketsThatWasHeldUpUndoesNoLaterOne`.
