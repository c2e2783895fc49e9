# Calls that hung used up the time of sound writes

**Found by** the simulator, when version 5 moved the draws of a story that ran on one seed.

**How it showed.** Beside ten writes a second whose calls hang, a sound write to the same range waited up to 2.7 s of its 3 s, and was refused on 2 seeds of 16.
If the hung writes had 30 s, sound ones were refused on all 16.

**Cause.** Half a second with no answer narrowed the client's window for a node to four places. Each hung call kept one for a second, and the oldest write went first.
So a write that had been let in was sent just before its end, or never.

**Fix.** Silence narrows only the gate at which writes are let in. Late answers and a node's refusals still narrow its window.
The first fix also spared a gatherer's waves, which pass no gate. A planted bug that needs them to stand in line showed that.

**Wrong guess.** The simulator's clients had just been told the cluster's version, and that was blamed. No code of theirs read it.

**Tests.** `TestPatientWritesThatMeetAStuckRangeFailNoOthers` is new, and its two siblings now run on eight seeds. It catches the planted bug "keep a place while waiting for a dead range" on 16 seeds of 16. The earlier story did so on 2.
