# Seeds with no seat stayed out after an upgrade or a move

**Found by** a model testing recent fixes. It came with [the fix for spares](spare-passes-between-copies.md).

**How it showed.** Every `--join` named the same three spares. After an upgrade, or a move of all, those three never served again.

**Cause.** They waited for a linked node to call, and named only each other. The rest had stopped calling once they had found their partners.

**Fix.** A linked node calls each seed every 6 s until that answers as linked, and tells its whole lineage in that call. A node that is astray believes such a call even from a later branch,
and asks the caller for routes. Cost: an address in `--join` that is gone is dialled every 6 s.

**Test.** `TestSeedsWithNoSeatRejoinAfterAnUpgradeOrAMove`.
