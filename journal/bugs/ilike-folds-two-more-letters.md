# ILIKE folded two letters that PostgreSQL does not

**Found by** a model that compared SQL's answers with PostgreSQL's.

**How it showed.** `'ſ' ilike 's'` was true.

**Cause.** Go's regular expressions fold by Unicode, in which the long s and the kelvin sign are cases of ASCII letters.

**Fix.** A match that ignores case sees another letter in their place.

**Test.** `TestOnlyASCIILettersHaveCases`, which fails without the fix.
