# Long answers failed beside a node of 0.5.0

**Found by** models testing the rolling upgrade to 0.6.0.

**How it showed.** While any node ran 0.5.0, a long export or pull of several feeders failed if one of its readings moved or was deleted.

**Cause.** Those nodes have no pins, so the answer could only be checked at its end.

**Fix.** [No cluster is served at version 5](../version-7.md) any more. Every node of the upgrade from 0.6.0 can pin.

**What it costs.** A cluster at version 5 takes a full stop, or goes by way of 0.6.0, which still has this bug.

**Test.** `TestBeforeAnUpgradeIsFinishedALongAnswerOutlastsAReadingThatGetsItsFeeder`.
