# A split sent nearly every scattered batch round twice

**Found by** a model that was [tuning the waves](../level-waves.md) of a large cluster. Nearly every batch has a point in a new range, and a new gatherer's ranges are all such.

**Cause.** A wave could name only the entries that were known before its oldest ticket, and no ticket knew of the new range. So its points went back to their senders.

**Fix.** From version 7, [the relay](../relay.md) sends adds, which name no entry. A cluster at version 6 still has the delay.

**Test.** `TestASplitSendsNoOfferRoundAgain`.
