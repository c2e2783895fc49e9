# A flood of writes passed the Go client's gate

**Found by** a model running `meterlab overload flood`, as a regression: ten times capacity was served at 56 to 60% of the peak, where 0.6.0 had served all of it.

**How it showed.** The writes that were saved had waited 3 to 4 s of their 5. Most that failed had been let in, and ended as "never sent". Service was not normal 5 s after the flood.

**Cause.** We printed the gate and the nodes' windows twice a second. The gate grew from 181 places to 3,171, and 7,000 writes stood in line for the nodes, oldest first. So calls left with a tenth of a second to live.
Two things widened it. Some leader was always prompt, and each prompt answer added a place. And a write that stood in line was taken for one that waits for a stuck range, which loses its place and adds another.
The gate also refused nobody, since it takes any widening for the end of an overload.

**Fix.** A write that stands in line for a node which is answering keeps its place. Its range then has only half as many more places as are being served, so the excess waits at the gate, where newcomers go first and the hopeless are refused.

**Tests.** `TestAFloodOfWritesWaitsAtTheGateThoughSomeLeadersArePrompt`: the median wait was 4.8 s without the fix. `TestAFloodOfWritesToOneRangeHoldsUpNoOther`: a sound range's writes waited up to 1.6 s, and now 52 ms.

**It was no regression.** 0.6.0 has the same fault, and in our first run with `--phase 6s` served 68% at ten times, beside 75% for the newer build. [The runs](../recovery.md#the-flood) have the rest.

**Wrong guesses.** That putting writes first at the cores had caused it. That a shorter express line would speed the recovery: it changed nothing that we could measure.
And that a range's bound could grow back by itself. `TestWritesAreServedTwoSecondsAfterAnOverload` then failed, so a calm second lifts it.

**What is left.** A node's door for HTTP is not told of such lines. Its lanes are collectors' addresses, so behind a proxy one flooded range would hold up all others.
