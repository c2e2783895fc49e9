# A total was refused for the memory of one that had been answered

**Found by** a model testing nodes with `--memory 512MiB`, which once got a 503, "its memory for requests is in use", for an ordinary query. A model testing totals then met it in 3 of about 12 runs, each of some hundreds of totals in turn. The cause was found by reading.

**Cause.** Such a node has room for one total or increase at a time. A reader can have the whole of a short answer before its request has given the memory back.
So the next could be refused though the two never overlapped, and of two panels that asked at once, one was.

**Fix.** Up to 16 totals wait at the door for up to 2 s.

**Test.** `TestATotalWaitsForTheMemoryOfTheOneBeforeIt`.
