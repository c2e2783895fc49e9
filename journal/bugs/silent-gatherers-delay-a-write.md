# Silent gatherers delay a write for longer than promised

**Found by** the simulator (`meterlab sim --seed 4304187467 --join` at 82a76599), and by a model that compared the promises with the known issues. **It is open.** No reading is lost.

**How it shows.** At a large cluster's pace, a calm write takes 0.4 s in the simulator. We paused the machines that its parcels reached, in six seeds.

| paused | extra wait with one, s | with two |
|---|---|---|
| at the first parcel that has points | 0.7 to 0.9 | 1.9 to 2.6 |
| at the first parcel of any kind | 1.1 to 1.7 | 2.5 to 3.1 |

The promise is about a second, and a write has 3 s there.

**Cause.** We infer that each silence is found in turn, and that each successor then needs its own beats.

**No fix was tried.** Asking two gatherers at once would add to the busiest nodes' messages, and only hundreds of machines could show what that costs.
We first wrote the longer wait into the promise. That was no fix, so the promise has its earlier words again.

**Tests.** `TestKnownBugASilentGathererDelaysACarriedWriteForLong`, `TestKnownBugTwoSilentGatherersUseUpAWritesTime`.
