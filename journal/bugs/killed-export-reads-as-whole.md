# A killed export read as whole

**Found by** the developers, who had written it down as a limit.

**How it showed.** A killed `query` left standard output that ended with a whole row.

**Cause.** Output left in pieces of whole rows.

**Fix.** Each piece of text stops before its last row's last comma, so strict CSV readers and `import` refuse what a kill leaves. Lenient readers, and Arrow's, cannot be helped without changing the formats.

**Test.** `TestThePiecesOfAnUnfinishedAnswerStopInMidRow`.
