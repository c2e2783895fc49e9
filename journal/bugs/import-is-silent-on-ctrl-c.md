# `import` said nothing of what it saved on Ctrl-C

**Found by** a model reading the code.

**How it showed.** The process just ended.

**Cause.** It caught no signal.

**Fix.** It stops, even on a silent pipe, waits for the write in flight, and gives the count.

**Test.** `TestAnInterruptedImportSaysWhatItSaved`.
