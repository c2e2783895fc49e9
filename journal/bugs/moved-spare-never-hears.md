# A spare never heard from its cluster after a move

**Found by** a model testing moves.

**How it showed.** All nodes moved, and named one spare in `--join`. Another spare said for ever that it had `yet to hear from the rest of the cluster`, and `status` did not count it.

**Cause.** It had learnt routes before they had the new addresses. Its seed pointed it to the others, but envelopes go by name, and so kept to the address that was tried first.

**Fix.** The addresses in a reply of the tree are tried too, as those in a greeting are.

**Test.** `TestMoversRejoinAndCopiesGoOnlyWhereJoinLeads` now requires that each node counts all that belong together.
