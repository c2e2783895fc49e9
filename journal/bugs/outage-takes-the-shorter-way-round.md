# A step across an outage took the shorter way round, unmarked

**Found by.** A model testing readers.

**How it showed.** A 16-bit `net` meter drew 40,000 Wh in ten silent hours, which became an export of 25,536, with `estimated` 0.

**Cause.** Nothing asked whether another way round the top fitted too. A plain register that made a whole extra turn had the same fault.

**Fix.** Such a step is estimated if the greatest rate allows a longer way. With none declared, a silence is judged by twice the pace.

**Cost.** A small register that is read seldom, and has a generous `--max-rate`, is always estimated.

**Test.** `TestAStepThatCouldGoRoundTheTopAnotherWayIsEstimated`.
