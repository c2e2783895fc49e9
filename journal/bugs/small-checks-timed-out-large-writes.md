# Large writes with corrections timed out, with no fault

**Found by** a model testing the fix for [a correction beside a delete](correction-lands-behind-a-delete.md), which caused it.

**How it showed.** 258,000 corrections with no feeder timed out at 30 s, partly saved, where they had taken 10 s. The error often said "no node was asked".
At a round trip of 80 ms, an HTTP body of 120,000 points with 1 correction in 30 got 503 in 10 tries of 10, where it had taken 1.7 s.

**Cause.** One correction cut the whole write into pieces of 8,192 points. Each took a round and a look-up, which could scan its whole feeder. The error spoke of the next piece as if of the write.

**Fix.** Pieces stay whole. One that deletes have turned back twice is withdrawn and placed anew, and it and the rest of the write go in small pieces. Once is not enough, since that delete may be long past.
It is not cut where it is, which could give a range two pieces with one sequence number. A look-up scans a feeder only from its first meter to its last. The error says that the next request had yet to be sent.

**Cost.** The two cases take 18.9 s (one run) and 2.1 to 2.8 s (five), on a busy machine. Under frequent deletes a large piece is read three times and sent twice in vain, and the write is then as slow as before.

**Test.** `TestCorrectionsGoInWholePiecesUntilDeletesKeepTurningThemBack`, `TestALookUpScansAFeederOnlyFromItsFirstMeterToItsLast`, `TestATimeoutBetweenRoundsSpeaksOnlyOfTheNext`.

**What failed.** At first a piece went on whole after a delete had taken one of its readings, so deleting its meters one by one starved it, as a model testing the fix found. Any piece that is withdrawn now goes on in small ones.
`TestCorrectionsGoOnInSmallPiecesOnceADeleteHasTakenOne`.

**Still open.** One unrelated delete every 4 s timed out 258,000 corrections on a crowded feeder, 2 of 2 times, where be2dbd4 took 10 s. The checks stay, since a second copy is worse. `TestDeletesOfOtherKeysStarveNoSlowWriter` shows the mechanism, but no test shows this case.
