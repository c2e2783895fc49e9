# A gateway took up writes whose senders had gone

**Found by.** A model testing clients.

**How it showed.** A node that had been paused saved writes whose connections were closed long before, over acknowledged corrections.

**Cause.** net/http notices a hang-up only some time after the handler has the body, and the patience began when the node got to the request.

**Fix.** The gateway asks the kernel whether the connection is still open, after it has chosen the entry that an attempt names and before it sends it. So that entry was committed before the node had word of the hang-up.
The patience counts from the arrival of the request's last byte, by the kernel's clock, and a body in several parts stops if one ends late. Both give 503. A sender that closes only its own half is refused too, as it was by chance before.

**What remains impossible.** Take two runs. In one, a collector sends bytes B and gives up, a correction is acknowledged, and a proxy or the network then delivers B on an open connection.
In the other, the correction is acknowledged and a collector then sends B. Every node receives the same bytes at the same times. In the second run B must win, so it wins in the first.
That leaves the requests whose sender has given up, but whose hang-up has not reached the node's kernel, and whose last byte came under 3.35 s ago. On macOS the kernel gives no age, so only the hang-up counts. Some of those [were told apart later](stalled-body-undoes-a-correction.md).
Only something from the sender could tell the runs apart, such as an expiry or a fence, and InfluxDB's protocol has neither.

**Test.** `TestAWriteThatLayAtAPausedNodeUndoesNoCorrection`. The rest is open: `TestAWriteThatAProxyHeldUpCountsFromItsArrival`.
