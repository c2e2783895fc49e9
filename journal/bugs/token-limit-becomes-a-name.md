# A limit after a token's digest limited nothing

**Found by** a check on real processes, by a model that had not written the code.

**How it showed.** `read DIGEST queries=4 alice` was accepted as a token named `queries=4 alice`. A later line for the same token dropped its limits too.

**Cause.** Limits were sought only before the digest, since all after it has always been the name.

**Fix.** A limit counts anywhere after the right, and on any of a token's lines. What only looks like one is refused, with its line.

At first a word that resembled no limit, such as `slots=4`, stayed a name, so that a released file with `uid=1000` would not stop its node. That left the token with no limit.
Now any word that sets a number is refused, unless the name is in quotes. It costs such files an edit before the upgrade.

**Rejected.** Refusing every `=`: `CN=alice` cannot be meant as a limit.

**Tests.** `TestALimitHoldsWhereverItFollowsTheRight`, `TestALimitThatCannotBeAppliedIsRefusedByItsLine`, `TestANameInQuotesMaySetANumber` and `TestANameThatIsLikeNoLimitIsKept`.
