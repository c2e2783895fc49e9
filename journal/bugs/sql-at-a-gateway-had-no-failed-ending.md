# `meterline sql` at a gateway gave no failed ending

**Found by** a model testing clients, on real processes.

**How it showed.** After Ctrl-C, or the gateway's death, the command exited with 1, but pandas read 21,006 of 1,500,001 rows with no error. The last had a cut value.

**Cause.** The command copied the gateway's bytes, and left the ending to it.

**Fix.** `export.Relay` passes on only whole rows, and adds the ending itself. Of Arrow and Parquet it holds the last few bytes back, so that a broken stream never ends between two messages.
Appending Arrow's usual ending could have completed a cut message with false values.

**Cost.** The command looks at each byte of text.

**Tests.** `TestARelayedAnswerIsWholeOrEndsAsAFailedOne`, which fails with a plain copy, and `TestARelayKeepsTheWritersReason`.
