# One silent keeper stopped a write token's points with no feeder

**Found by** a model testing connectors.

**How it showed.** `meterline write` saved nothing for 30 s, and failed.

**Cause.** The client asks a node once its own scan is denied, and a scan with an open call never said so. The first node asked was then waited for 15 s.

**Fix.** A scan that gives up reports a denial by most keepers, and the next node is asked after 2 s. Such a write still waits 3 s while the keeper is silent.

**Test.** `TestSilentKeeperDoesNotHideADenial`.
