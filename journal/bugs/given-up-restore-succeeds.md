# A restore that was given up reported success

**Found by** a model testing restores.

**How it showed.** `loss resent --all` came after the restore had written its points and before it ended. The restore succeeded, though its keys had been open to others.

**Cause.** A range took the last step, the lift, even if it had no mark, since that step may come twice.

**Fix.** A range remembers the last 16 runs that lifted their own marks, and refuses the lift of any other that should have one. A second look just before the lift would only have narrowed the gap.

**Test.** `TestARestoreThatIsGivenUpJustBeforeItEndsFails`, `TestALiftMayBeRepeatedButFailsOnceTheRunIsGivenUp`.
