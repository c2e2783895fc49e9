# A presplit was counted late

**Found by** the relay's first cold start on 120 servers.

**How it showed.** From second 10 to after 20, status said that there were 9 ranges. There were 540. Scattered writes waited for that count until their patience ended, and then went on by a plan without the new ranges.

**Cause.** A dead machine's ranges are counted twice for a while, so a higher count was believed only once all seams had closed, or after it had held for long. Hundreds of moves a second keep some seam open.

**Fix.** A count of over twice the last sure one is believed at once, since counting twice cannot explain it.

**Test.** `TestTheRangesOfAPresplitAreCountedWhileTheyMove`.

**Cost.** Until the moves end, the count may be a little off.
