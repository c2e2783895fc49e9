# A stay was billed to both feeders if its changeovers overlapped

**Found by** a model testing increases.

**How it showed.** A meter spent 12 hours on feeder 15, and for 30 s at each changeover was filed under both. Feeder 14 was given 24 kWh as sure, and had fed 12.

**Cause.** Eight copies among the 64 readings around a silence made the other feeder a mirror.

**Fix.** A feeder that seems to run alongside leaves a silence its step only if it keeps reporting through most of the day before and the day after. Otherwise the step is left out, and in doubt.

**What remains.** Changeovers that both overlap by over half a day, and by over 16 readings, are what a mirror looks like.

**Test.** `TestAnOverlapAtAChangeoverMakesNoMirror`.
