# A body that was cut off got 400

**Found by** a model reviewing the code.

**How it showed.** Half of a sound body, and then a close, got 400, on which collectors drop the batch.

**Cause.** `io.ErrUnexpectedEOF` is no `net.Error`, so it passed for damage.

**Fix.** An early end of the transport's body gets 503. A cut gzip stream in a whole body is still a 400.

**Test.** `TestCutBodySavesNothing`.
