# A later backup passed over readings with two values

**Found by** a model testing the operator's tools.

**How it showed.** After `upgrade finish`, a backup on top of an earlier one succeeded though readings were disputed. Its restore dropped their corrections, with no mark.

**Cause.** A backup reads only what has changed, and only a read told of a dispute. The manifest still said that the cluster hid no correction.

**Fix.** Each part that builds on an earlier one lists its feeders first. That waits for a survey, and tells of disputes. If there are any, the part is read whole, as one with a marked loss is.

**Rejected.** Marking the range's report of changes. One disputed reading would then stop pulls of all others.

**Cost.** One listing for each part. An unchanged part now waits for a survey too.

**Test.** `TestABackupOnTopOfAnEarlierOnePassesOverNoDispute` failed without the fix.

**Leads, not followed.** A pull of changes does not hear of a dispute. A backup that begins during `finish` might read a range just before that has logged the version.
