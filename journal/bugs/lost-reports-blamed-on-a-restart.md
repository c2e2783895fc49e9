# `status` blamed a restart that never happened

**Found by.** A model testing with lossy links.

**How it showed.** It said that a seat was catching up after a restart, and named no node.

**Cause.** Those words were the last resort for any missing report.

**Fix.** A seat whose report has expired under the same start is named, along with the network.

**Test.** `TestLostReportsAreNotBlamedOnARestart`.
