# A restore that had succeeded went on writing

**Found by** a model testing backups.

**How it showed.** A node was cut off, and its task went to another. When it came back, it undid 1,000 corrections made since the restore had ended.

**Cause.** A restore's writes were ordinary ones, and nothing fenced the first try of a task.

**Fix.** They name their run, and the log takes them only while that run is [loading](../backup.md#a-restore-has-its-keys-to-itself).
Its settings have [a fence of their own](given-up-restore-sets-settings.md).

**Test.** `TestARunWritesOnlyWhileItIsLoading`.
