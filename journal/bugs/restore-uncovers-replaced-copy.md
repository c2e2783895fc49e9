# A restore of the empty feeder brought back a replaced value

**Found by** a model testing readings with no feeder.

**How it showed.** 999 was sent with no feeder, and then 1 with feeder 5. `restore --feeder '""'` succeeded, and queries gave 999.

**Cause.** A backup holds the replaced copy, which only its replacement hides.

**Fix.** Before it marks anything, such a restore looks through the backup for feeders that it leaves out and that have a reading of the same meter and channel between the first and last with no feeder.
It is refused, and names them. It is also refused if keys that it leaves out were marked as possibly lost.
Leaving the copies out of backups is not safe: a reading that is replaced after its feeder's part was copied would have neither value.

**Test.** `TestARestoreOfTheEmptyFeederGivesNoReplacedCopy`, `TestARestoreOfTheEmptyFeederNeedsWhatMayHaveReplacedIt`.
