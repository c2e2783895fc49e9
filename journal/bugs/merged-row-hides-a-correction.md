# A merged row hid a correction

**Found by** models testing writes and checking clients' records.

**How it showed.** Over about 7,000 meters had left a feeder for none. A correction in a large batch was acknowledged, and stored beside the old value. With unique ids, a restored meter could likewise skip its turn, and a batch of 5,000 moves was turned back at every try.

**Cause.** A merged row covers the meters between its ends. They took its turn and its time for their own. A write's yields could also be merged over its own meters, which outdated its registration.

**Fix,** from version 5. A registered meter under a merged row has its own time found by a payer. It keeps the row's stamp, so that writers with no feeder do not turn each other back. A restore always leaves a row that has yielded. The latest 4 MiB of yields stay unmerged. The entry that begins version 5 makes suspect merged rows yield.

**Cost.** Snapshots may be 4 MiB larger. Meters under the rows that yield at the upgrade may have to register at every write. Neither was measured. Rows decide verdicts, so until `upgrade finish` [leaders audit them](version-4-hides-a-correction.md).

**Tests.** `internal/cluster/turns/merged_test.go`.
`meterlab sim --polls` has room for two to six rows in most runs. Without the first fix, 4 of its first 40 seeds fail.
A first draft of it found nothing in 60 seeds: it corrected meters before they left, which gave each a row of its own.

**Elsewhere.** We read the other records that get coarser or forget, and found no such mistake.

| record | what it does when full |
|---|---|
| The trail and its legacy | Takes the latest mark and the hull of the times, and only turns more writes back. It vouches for no write past a forgotten delete. |
| Receipts | Answers that a dropped ticket is forgotten, and never that it is open. |
| The retry table | Refuses an unknown writer's piece from before the last eviction. |
| Whereabouts | Drops its proof with its rows, so queries ask the directory. |
| Changes | Widens a box, counts a blurred removal as written again, or refuses the cursor. |

Each of these only ever makes a caller do more. A row of turns also granted something, the turn and its time.
