# A clean restart spent the farewells of a shutdown

**Found by** a model testing shutdowns and repair.

**How it showed.** After `shutdown`, the first two machines to return were restarted with SIGTERM before the others were up. With one machine away, no range resumed.

**Cause.** A holder vouches for only the first start that asks, since it cannot tell whether that one went on to be cleared and to acknowledge writes.

| option | verdict |
|---|---|
| The stopping seat tells its holders to free the farewell | Two machines that are down together never hear each other, and that is the usual way to mend a flag. |
| The next start takes over the name of the last | A disk that is rolled back would take it over twice. |
| **The stopping seat notes on its own disk that it was never cleared** | Chosen. |

**Fix.** Surveys carry those notes, for up to 16 starts. A holder whose heir is among them makes the asker its heir, and syncs that as before. The note is written once the seat has stopped for good, so it stays true on any copy of the disk.
A second start from the same image finds an heir that is not on its list. Farewells in memory follow the same rule. A start that crashes leaves no note, so its range still waits for five.

The model in `experiments/shutdown` now has clean stops. It stays safe, and becomes unsafe if a start that was cleared may leave a note.

**Cost.** A field of version 7, so it works only after `upgrade finish`, and one sync at such a stop.

**Tests.** `TestAfterAShutdownTheFirstMachinesMayBeRestarted`. `TestAFarewellThatWasPassedOnIsGoodForOneStart` catches a holder that believes any list. `TestShutdownsCleanStopsAndRestoresInAnyOrder` rolls two machines back to their clean stops at random, and passed 100 seeds.
