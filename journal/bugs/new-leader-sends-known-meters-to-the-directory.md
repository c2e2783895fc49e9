# A new leader sent the writers of known meters to the directory

**Found by** a model reviewing a test, in which a write was refused for 20 s and more although all five seats of its range ran.

**How it showed.** A range had just come back from a blackout, and the directory's range was still down. A write for a meter that the range had long held failed with "listing new meters in the directory".

**Cause.** A leader asks its store whether it knows a meter. A new leader's store may not have been fed its log yet, and a witness has no store. Either called the meter new, and the writer then waited for the directory until its patience ended.

**Fix.** A keeper asks for no entry until its store has what its log held when it took the lead. A witness first waits a moment for a keeper to take over. Meanwhile the writer is told to try again.
A meter that has long been silent may still be taken for new, as may any meter while only a witness can lead.

**Test.** `TestAKnownMeterNeedsNoDirectoryJustAfterABlackout` fails without the fix in five of its eight seeds.
