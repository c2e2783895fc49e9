# Readers of attributes and exchanges missed losses and restores

**Found by** three models, testing the operator's tools, SQL and the design, on real processes.

**How it showed.** Each of these answers was short or stale, and said that it was whole.

- During a restore: `--where` gave half the points, and the listings and first pulls of attributes and exchanges were empty.
- After an accepted loss: the listing and a first pull of exchanges were empty. A statement on `meters` with a `LIMIT` gave a tariff that had been replaced.

**Cause.** Points are safe because their ranges mark every frame. For these records a loss leaves only a flag in the declarations, which each reader had to remember, and a restore holds none of their keys.
The listing of attributes did remember, but told only after its last row.

**Fix.** Every such reader passes one gate, which turns the flag or an unfinished restore into an ordinary gap. It fails before the first row, unless the answer may be partial. A read that takes over a second looks at the flag again afterwards.
A restore that brings records of one kind holds a **sign**: a few keys at the start of the directory that no meter can have. So the gate asks one range, and the sign ends just as the restore's other marks do.

**Rejected.**

- Asking every range of the directory, as a trial did: that is a call to each for every query.
- A setting that a restore sets and clears: it would need its own way to be withdrawn, taken over and given up.
- Holding the records' own keys: every increase reads those, so a restore of one feeder would have marked all others' figures.

**Tests.** `TestNoReaderOfRecordsIsWholeUntilARestoreHasBroughtThem` and `TestNoReaderOfRecordsIsWholeAfterALossUntilAnAdminConfirms` ask twelve readers. They were not run against 0.6.0. `TestARestoreThatBringsNoRecordsLeavesTheirListingsWhole` holds the other side.

**Cost.** One more small read for each such answer, which now needs the directory's first range. A listing of exchanges also needs the declarations. While a restore of one feeder brings records, those of all feeders are in doubt.
A restore that release 0.6.0 has begun holds no sign until this one runs it again.
