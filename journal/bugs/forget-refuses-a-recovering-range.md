# `node forget` refused for a range that was about to recover

**Found by** a model asking why `TestLossOfTheFirstRangeCanBeAcceptedAfterAMove` failed in 3 of 12 runs, where the command asked for `--disks-are-current`.

**Cause.** The command judged at once a range that had three logs left, but no leader yet. With all its nodes running, that may need no order.

**Fix.** If the named nodes all run, it asks again for 8 s. The refusal stands if the range still rests on such disks.

**A wrong guess.** That was not what failed the test, and only a model cluster has shown the wait to help. With it, 5 of 32 runs were still refused: just those in which a surviving node had seven partners, where it takes eight to vouch.
After a move no range recovers before the root. So that refusal is the documented one, and the test was wrong to count on the layout.

**Test.** `TestAcceptingALossOutwaitsARangeThatRecoversUnaided`, which fails without the fix.
