# After a long blackout, `status --wait` waited for ever and gave no reason

**Found by** a model whose test of old folders began to fail as they aged.

**How it showed.** With a retention, the manual's last step of an upgrade printed "0 ranges under-replicated, 0 unavailable, 0 silent nodes" and never ended. Points past the period were served meanwhile.

**Cause.** The ranges [wait for an admin](fast-clocks-expire-early.md) to vouch for the clocks. The wait printed only counts, and the procedures lacked the step.

**Fix.** The wait prints the gravest problem, with its remedy. Both procedures have the step, and say what is served until then. Believing the clocks could remove every point, and failing queries would stop a cluster whose data is sound.

**Test.** `TestAWaitForHealthNamesItsProblem`.
