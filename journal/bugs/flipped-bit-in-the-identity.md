# One flipped bit made a node file writes under no feeder

**Found by** a model testing the operator's tools.

**How it showed.** `"feeder"` became `"feedes"` in one `identity.json`. Every HTTP write through that node got 204 and was stored with no feeder, and a node that joined through it did the same.

**Cause.** The file had no checksum.

**Fix.** It has one, and a node with a wrong one refuses to start. An earlier release's file gets it at the first start, so damage from before the upgrade is not found.

**Test.** `TestNoFlippedBitChangesAnIdentityUnnoticed`.
