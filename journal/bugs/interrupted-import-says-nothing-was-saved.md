# An interrupted import said that nothing was saved

**Found by** a model testing the clients.

**How it showed.** Ctrl-C came while the first batch was being saved and the second was full. It said "nothing was saved", and 262,144 points were stored.

**Cause.** The reader had taken the write's unknown outcome, and its error was then replaced by that of the interruption.

**Fix.** The loader keeps a write's failure, and adds it to whatever ends the load.

**Test.** `TestAnInterruptedImportKeepsTheOutcomeOfTheWriteThatItAwaited`.
