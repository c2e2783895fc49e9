# Old sighting writes off a new disk

**Found by** a model testing replicas. A machine returned in a blackout, and three sound disks counted as lost.

**Cause.** A new disk counted from zero once its partners had forgotten the earlier one.

**Fix.** It begins at the time of day in microseconds. That needs a clock which is past the beginning of the earlier disk, and does not help disks that were already replaced.

**Test.** `TestANewDiskReadsHigherThanOneThatItsPartnersHaveForgotten`.
