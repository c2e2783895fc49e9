# Ranges lacked a leader when datagrams stopped

**Found by** the independent history checker, in two runs of all its faults with seed 1107.

**How it showed.** At 9933328, on ten cores of its own, 19 of 474,195 owed calls failed. One was a write to a new node that had yet to join. The other four that it printed were HTTP writes, 5 s into the fault `udp-closed`, with no node down.
The seats that they asked did not lead, or were handing over. The slowest good write under that fault took 9.9 s. An earlier run had six such writes.

**Cause.** Unknown. Three such cuts in a short run failed no call.

**Not fixed,** and no test shows it.
