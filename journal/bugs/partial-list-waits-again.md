# A partial list waited 3 s for every 16 meters

**Found by.** A model testing the clients.

**How it showed.** With their range down, 320 meters took 60 s.

**Cause.** Each meter had its own patience.

**Fix.** A partial query remembers a range that it has given up for 30 s, or until its route changes, and makes gaps in it at once. A range that returns meanwhile stays a marked gap.

**Test.** `TestAPartialListWaitsOnceForARangeThatIsDown`.
