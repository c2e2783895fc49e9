# After a shutdown, new addresses made ranges wait for all five machines

**Found by** a model testing shutdowns and repair.

**How it showed.** After `shutdown`, one machine stayed away and two of the other four came back at new addresses. Only the first range resumed.

**Cause.** A seat at a new address may not recover before the first range has run, so it dropped the farewells that its holders returned. It still noted those holders as heard.
A survey asks only those that it has not heard, and its round could not end without the fifth.

**Fix.** A round that has dropped a farewell begins again once the first range has run.
Counting such a holder as unheard also works, but then no round ends, and `status` cannot say that the seat waits for the first range. Keeping the farewells for later would need an argument about their age, which a new round does not.

**Test.** `TestAfterAShutdownFourMachinesSufficeAtNewAddresses`.
