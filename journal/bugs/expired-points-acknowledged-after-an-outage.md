# Just after an outage, expired points were acknowledged

**Found by** a model checking fault runs, as a lead: points 6 and 15 s past the retention got 204.

**Cause.** Reads waited for the range's overdue step, but writes only once it was 15 s late. The step then removed the points, though their writer had not been told.

**Fix.** A write waits as long as reads do, up to 5 s, if the step would remove some of its points. Other writes do not wait.
A first version went by the counted time, which stands still while all machines are off.

**Test.** `TestNoWriteAfterAnOutageIsAcknowledgedWithWhatExpiredInIt`, simulated, failed without the fix.
