# `forget --accept-loss --timeout` waited all of that time, and failed

**Found by** a model testing the manual's procedures.

**How it showed.** Three machines were lost, and the other two had new addresses and were separated. The first range came back, and the range of points stayed down until the command was run again.

**Cause.** A seat that has moved takes no consent until the first range has run. The command repeated its order only after a failed attempt to rebuild the directory, and that attempt waited for those very seats.

**Fix.** The order is repeated every second beside the attempts, for 45 s at most.
In that state an emptied node's `status` still advised separating folders that were separated. It cannot know that they are, so the advice now covers both cases.

**Test.** `TestALossIsAcceptedAtNewAddressesWithinAGivenTimeout`.
