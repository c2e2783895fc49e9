# A delete over HTTP spared an exchange that had yet to be moved

**Found by** seed 57 of [the model of exchanges](../model-of-exchanges.md), the one failure in 200 seeds.

**How it showed.** A folder of version 5 had been opened, and its exchanges were still beside their readings. A meter was deleted with consent. It succeeded, and the exchange was still listed.

**Cause.** Such a delete removes only the records that it saw when it was prepared. It moved the old exchanges after that, so they counted as new.

**Fix.** It moves them before it looks. That costs nothing more.

**Test.** `TestAPreparedDeleteTakesAnExchangeThatHasYetToBeMoved` fails without the fix.
