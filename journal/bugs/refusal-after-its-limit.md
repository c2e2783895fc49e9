# The 503 to a write came after 3.6 s

**Found by.** A model checking histories.

**How it showed.** With the leader paused, every refusal took 3.6 s, where 3.5 s is promised.

**Cause.** A write waits 0.1 s past its deadline for verdicts, and the gateway gave it all 3.5 s.

**Fix.** The gateway keeps 0.15 s back.

**Test.** `TestARefusalComesWithinThePatience`.
