# A restore hung once its token was revoked

**Found by** a model, as a [lead](../checks-of-version-5.md#leads).

**How it showed.** The admin's token was revoked on all five nodes while they loaded a backup. The command still ran 100 s later. Between its stages, it failed at once.

**Cause.** A task that a node denied was tried again like any other, until `--timeout`. Backups share that code.

**Fix.** The work ends once most nodes have denied it. One denial is not enough, as a stranger may have a dead node's address.
In six trials the command then failed within 0.3 s, and named the token. With the token back, it finished. A SIGHUP that revoked nothing did no harm.

**Test.** `TestACrewEndsAtOnceOnlyIfMostMachinesDenyIt`, which fails without the fix.
