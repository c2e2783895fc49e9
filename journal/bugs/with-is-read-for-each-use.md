# SQL read a WITH again for each use

**Found by** a model testing SQL beside a collector.

**How it showed.** `with s as (…) select * from s where v = (select max(v) from s)` had no row in 280 of 300 tries.

**Cause.** Each use was a read of its own, and readings came in between.

**Fix.** As in PostgreSQL, a `WITH` that is named twice is read once and held, unless it is `NOT MATERIALIZED`. One that is named once is still handed to the keepers with the steps that follow it.

**Cost.** Its rows count toward the statement's memory, and the conditions of its uses no longer reach the keepers.

**Test.** `TestTheUsesOfAWithSeeOneRead`, which fails without the fix.
