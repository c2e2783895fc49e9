# One silent keeper stopped a write token's points with no feeder

**Found by** a model testing connectors.

**How it showed.** `meterline write` saved nothing for 30 s, and failed.

**Cause.** The client asks a node once its own scan is denied, and a scan with an open call never said so. The first node asked was then waited for 15 s.

**Fix.** A scan reports a denial by most keepers after 2 s, and the next node is asked after 2 s more. So such a write is slow while the keeper is silent. Reporting it only when the scan gives up was not enough: the command waits as long for that as for the write.

**Test.** `TestSilentKeeperDoesNotHideADenial`.
