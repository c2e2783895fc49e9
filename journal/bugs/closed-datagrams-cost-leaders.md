# Ranges lacked a leader when datagrams stopped

**Found by** the independent history checker, in two runs of all its faults with seed 1107.

**How it showed.** At 9933328, on ten cores of its own, 19 of 474,195 owed calls failed. One was a write to a new node that had yet to join. The other four that it printed were HTTP writes, 5 s into the fault `udp-closed`, with no node down.
The seats that they asked did not lead, or were handing over. The slowest good write under that fault took 9.9 s. An earlier run had six such writes.

**A possible cause.** A receiver sees a loss only when a later datagram arrives, and a sender only when its peer is overdue. Long messages go by TCP, so on a busy link neither happened, and short ones went on being lost.

**Fix.** A link goes on probing while it uses datagrams, and gives them up when a probe has no answer. `TestLongMessagesHideNoLossOfAllDatagrams`, `TestAProbeHidesNoLossJustBeforeIt`.

It is not shown that this was what those runs met, so the known issue stays.
