# A restore undid changes of exchanges that were made while it ran

**Found by** a model testing the operator's tools.

**How it showed.** During `restore --overwrite`, a correction, a withdrawal and a delete of an exchange each exited with 0, and the backup's came back. A day's increase was 24 kWh, as measured, for 24.4.
The same tester found that with any attribute in the cluster, every load and every delete of a meter failed while one unrelated range was down.

**Cause.** A restore holds points, and nothing asked for it before an exchange changed. Attributes did ask, but by listing every feeder of the cluster, and only after a delete, when the restore might have come and gone.

**Fix.** These changes read the signs that a restore holds for readers, which is one range. An overwriting restore holds a further sign, which refuses declarations and withdrawals. Any other replaces no exchange, and lets them go on.
Its feeders are guarded against deletes at the times of its exchanges. A delete by meter may not yet find those feeders, so it looks for the sign before it erases records.

Holds on the records' own keys were the other choice. Ranges refuse no write for those without a new version, and `loss resent` would take them for a loss of the records.

**Cost.** While a restore brings exchanges, a delete by meter fails on every feeder, once its readings are gone. One more small read for each change.

**Test.** `TestARestoreUndoesNoAcknowledgedChangeOfExchanges`, `TestAttributesChangeWhileOtherMetersPointsCannotBeRead`.
