# A total of vast loads was infinite

**Found by** a model testing the console.

**How it showed.** One meter that read 10²⁹⁹ gave a total of `+Inf`, with `estimated` 0.

**Cause.** Each value was multiplied by the nanoseconds for which it held, and only then divided by the bucket's.

**Fix.** Values of 2⁸⁹⁶ or more are added up apart, in units of 2¹²⁸. Other figures keep their bits. Scaling every value would have lost the digits of tiny ones.

**Cost.** A comparison for each reading, which was not timed. Before version 5, a series that a frame cuts can still overflow.

**Test.** `TestATotalTakesLoadsOfEverySize`, which fails without the fix. The console's test of an overflow now adds two loads whose sum is truly too large.
