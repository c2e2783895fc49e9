# Lossy UDP stopped writes while TCP was sound

**Found by** a model checking a record of clients' requests.

**How it showed.** With 50 to 70% of datagrams dropped, ranges lost their leaders and writes failed. At 30%, `status` blamed a restart that had not happened.

**Cause.** A link went back to TCP only when a heartbeat was overdue, and any datagram counted as one. Lost votes, acknowledgements and reports were sent again only by timers.

**Fix.** The receiver reports a gap in a link's counters, and the sender then keeps to the connection, with a growing back-off. No threshold was chosen, since TCP is always right and only dearer. The tests on processes held each node's UDP port, and so never used datagrams; they now do.

**Test.** `TestALinkThatLosesSomeDatagramsKeepsToItsConnection`, `TestEachLossSoonAfterAnotherKeepsDatagramsOffForLonger`.
