# `node forget` refused for a range that was about to recover

**Found by** `TestLossOfTheFirstRangeCanBeAcceptedAfterAMove`, which failed in 3 of 12 runs on busy cores.

**How it showed.** Nine nodes had just started, five with empty disks. Accepting the loss of those five asked for `--disks-are-current`.

**Cause.** The command judged at once a range that had three logs left, but no leader yet. With all its nodes running, that needs no order.

**Fix.** If the named nodes all run, it asks again for 8 s. The refusal stands if the range still rests on such disks.

**Test.** `TestAcceptingALossOutwaitsARangeThatRecoversUnaided`, which fails without the fix.
