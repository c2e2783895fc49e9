# Large polls with no feeder are slow, or fail

**Found by** a model testing writes. It is open.

**How it showed.** Five nodes shared six busy cores. A body with no feeder for 300,000 known meters, which took turns among 500 feeders, had no answer after 60 s.
With feeders it took 1.3 s, and through `meterline write` 12 s. One for 50,000 known meters, at times scattered over twenty years, got 503 in four tries of four.

**Cause.** A look-up scans a whole feeder only for 32 or more of its series within one hour. Otherwise each series has its own scan, three times in a write.
A turn of 5,000 lines has few of any one feeder, and only 3.5 s.

**Fix.** None was tried. Smaller turns would fit their time, but take as long in all. A call that scans many spans would be a new protocol.

**Test.** `TestALookUpOfManyMetersTakesNoScanForEach` counts the scans, and is expected to fail.
