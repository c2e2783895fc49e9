# A limit after a token's digest limited nothing

**Found by** a check on real processes, by a model that had not written the code.

**How it showed.** `read DIGEST queries=4 alice` was accepted as a token named `queries=4 alice`. A later line for the same token dropped its limits too.

**Cause.** Limits were sought only before the digest, since all after it has always been the name.

**Fix.** A limit counts anywhere after the right, and on any of a token's lines. What only looks like one is refused, with its line.

**Rejected.** Refusing every `=` in a name is simpler and catches more, but a released file with `CN=alice` or `uid=1000` would stop its node from starting.
So a word that resembles no limit, such as `slots=4`, is still a name after the digest. Before the digest it is refused.

**Tests.** `TestALimitHoldsWhereverItFollowsTheRight`, `TestALimitThatCannotBeAppliedIsRefusedByItsLine` and `TestANameThatIsLikeNoLimitIsKept`.
