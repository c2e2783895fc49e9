# A restore brought back the older copy of a deleted reading

**Found by** a model testing recent fixes.

**How it showed.** A restore had yet to write a reading with no feeder. That was sent again with one, and deleted by feeder. The restore went on, and the old value showed.

**Cause.** A delete removes only the older copies that are stored, and one by feeder alone does not meet the restore's marks in the directory.

**Fix.** It is refused if its listing of the empty feeder meets a restore's hold for its times. It cannot know which meters the restore has yet to write, so that refuses some deletes that were safe.
By the code, a hold is missed if the listing fills its first page in earlier ranges of the empty feeder. That was not tried.

**Test.** `TestADeleteByFeederWaitsForARestoreOfReadingsWithNoFeeder`.
