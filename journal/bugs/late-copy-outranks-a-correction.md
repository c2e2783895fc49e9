# A late copy under another feeder outranked a correction with no feeder

**Found by** a model testing the fixes for late writes.

**How it showed.** A reading under feeder 8 was sent again under its meter's feeder 7, held up and given up. A correction with no feeder succeeded under 8.
Then the call landed, and a summary by meter went back to the old value, in 3 runs of 3.

**Cause.** Earlier writes were [shut out](late-write-beats-a-feederless-correction.md) only for readings that no feeder held.

**Fix.** A reading is shut out of every named feeder of its meter that does not hold it, and is then looked up again. A copy that has landed by then makes the correction ambiguous, and it is refused.
The correction of a meter that has been on one feeder costs what it did.

**Tests.** `TestACorrectionShutsOutCopiesOnItsMetersOtherFeeders`, `TestACopyThatLandsJustBeforeItIsShutOutMakesACorrectionAmbiguous`.

**What it broke.** A model testing this fix found that a correction saved under feeder 2 makes the `yes` of a delete on feeder 1 lapse. With five corrections a second, none of six deletes that were answered after 1 s went through, where all six had.
A write that only shuts out voids tickets as any other does, and held readings now send one. This is open: it came too late for a fix to be tried, and a refusal is less harm than the old wrong answer.
`TestACorrectionOnAnotherFeederLeavesAConsentStanding` is expected to fail.

It also found that corrections with no feeder are refused while the range of their meter's former feeder has full disks: 29 of 29, where none of 25 were.
`screen` refuses a write that only shuts out as it does any other, and the old look-up only read. This is open too. `TestAFullFormerFeederRefusesNoCorrection` is expected to fail.
