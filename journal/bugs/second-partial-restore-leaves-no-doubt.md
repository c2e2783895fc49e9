# Only the first partial restore of a backup left a doubt

**Found by** a model testing the fixes to restores, on real processes.

**How it showed.** A backup with damaged exchanges was restored a feeder at a time, with a confirmation after the first. The second feeder's increase was 51 for 48, as measured, and `--where` lacked it with exit 0.

**Cause.** So that a repeat should not undo a confirmation, a restore passed on no doubt if the cluster had ever had one from the same backup.

**Fix.** A restore stores the doubt before it opens its marks, whatever came before. Only a run that finds them open is a repeat, and goes by the history. Records that prove damaged keep their signs, so that no moment has neither.

Keying the doubt by the restore's flags would have missed the same command run anew, and they may not fit an entry.

**Cost.** None that we measured.

**Test.** `TestEachRestoreOfABackupInDoubtLeavesTheDoubt`. No test forces the moment between the sign and the doubt.
