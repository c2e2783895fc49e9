# `--accept-loss` missed a range that was still recovering

**Found by** a run of CI.

**How it showed.** `TestBackupOfKeysThatMayBeLostNeverPassesForWhole` failed once in three runs: the command exited with 1, and a range still asked for it.

**Cause.** A leader that had outlived its majority ended the consent as soon as it saw a whole keeper. If the emptied nodes had yet to hear of their seats, nobody else held it.

**Fix.** A leader ends the consent only while a majority reports to it. The command also repeats its order after a failed attempt, for seats that have appeared since.

**Test.** `TestALeaderThatOutlivesItsMajorityKeepsTheConsent`.
