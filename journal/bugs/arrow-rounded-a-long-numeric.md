# Arrow and Parquet rounded a long `numeric`

**Found by** a model testing clients.

**How it showed.** `'871687140000123457'::numeric`, such as a meter's id, ended in 520.

**Cause.** Only a number beyond a double's range was refused.

**Fix.** So is one whose whole part would change. Fractions are still rounded, or every `avg` of integers would fail.

**Cost.** Such a statement needs a cast.

**Test.** `TestNoFormatTurnsAValueIntoAnother`, whose new case fails without the fix.
