# An interrupted restore held all writes

**Found by** a model that checked the promises against a record, at 1d8fd2f9. [An earlier fix](restore-skips-the-admins-checks.md) had caused it.

**How it showed.** A restore of a backup with ignored tags got SIGTERM after two seconds. Live readings of a feeder that the backup lacked were still refused 45 s later.

**Cause.** A restore holds all writes while the nodes take up its rules, and only the command narrows that hold afterwards. An interrupt ended the command in between.

**Fix.** An interrupt waits for that step, for up to 25 s, as one does for the removal of a backup's lock. The first try changed only the client, and the test still failed: the command had no handler for signals.

A model that tested that fix found two more ways out: SIGHUP, and SIGPIPE from the new notice when the output went to `tee`. The command now takes the first as an interrupt, and ignores the second.
A third, SIGTERM to a gateway, was its script's mistake: a gateway already waits for the request. I had added a wait for it, and took that out again.

**What is left.** After SIGKILL or a second interrupt, or if the command loses the cluster just then, the hold stays. The 503 names the restore, and repeating it or giving it up ends that.

| option for the rest | why not |
|---|---|
| Narrow the hold before the wait | For five seconds, live readings would again be saved under an ignored tag, with no error. A refusal is the lesser harm. |
| Give the rules before the claim | The claim is what keeps a restore that has been given up from setting them. |
| A hold that lapses | Ranges would have to store and count its time, which is a new mechanism. It would also lapse if the rules had not been given. |

**Tests.** `TestAnInterruptedRestoreLetsLiveReadingsIn` failed without the fix. `TestAGatewayThatStopsInARestoresPauseLetsLiveReadingsIn`. `TestKnownBugARestoreThatIsKilledInItsPauseHoldsAllWrites`.
