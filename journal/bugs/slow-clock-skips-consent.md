# A slow clock skipped the consent to a retention

**Found by.** A model testing clocks and faults.

**How it showed.** At a node 400 days slow, `PUT /v1/retention?period=7d` with no `yes` got 204, and 24 of 30 points were gone.

**Cause.** It asked only if it counted old points, by its own clock. The ranges go by theirs.

**Fix.** HTTP always asks. The command asks whenever the period is set or shortened. The count is still by the asker's clock.

**Test.** `TestAShorterRetentionAlwaysNeedsConsent`.
