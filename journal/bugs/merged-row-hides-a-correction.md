# A merged row hid a correction

**Found by** models testing writes and checking clients' records.

**How it showed.** Over about 7,000 meters had left a feeder for none. A correction in a large batch was acknowledged, and stored beside the old value. With unique ids, a restored meter could likewise skip its turn, and a batch of 5,000 moves was turned back at every try.

**Cause.** A merged row covers the meters between its ends. They took its turn and its time for their own. A write's yields could also be merged over its own meters, which outdated its registration.

**Fix,** from version 5. A registered meter under a merged row has its own time found by a payer. It keeps the row's stamp, so that writers with no feeder do not turn each other back. A restore always leaves a row that has yielded. The latest 4 MiB of yields stay unmerged. The entry that begins version 5 makes suspect merged rows yield.

**Cost.** Snapshots may be 4 MiB larger. Meters under the rows that yield at the upgrade may have to register at every write. Neither was measured. The bug stays until `upgrade finish`, since rows decide verdicts.

**Tests.** `internal/cluster/turns/merged_test.go`.
