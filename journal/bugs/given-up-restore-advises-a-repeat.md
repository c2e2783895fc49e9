# A restore that was given up advised a repeat that is refused

**Found by** a model testing the fixes to restores.

**How it showed.** After `loss resent --all`, it said "so repeat it". The repeat found the first run's points, and stopped.

**Cause.** Every failure after the first write had that advice.

**Fix.** A run that has lost its marks advises a new cluster, or overwriting.

**Test.** `TestARestoreThatIsGivenUpJustBeforeItEndsFails`.
