# Scattered collectors collapse past capacity

**Found by** the project, on [80 servers](../scattered-writes.md#with-sessions-and-windows). It is open.

**Cause,** in the model. A write needs every node, and each refuses by itself, so the nodes work on writes that another then fails. A client's gate gives up a write's place after a second, and so bounds nothing.

**Tried.** A refused wide write kept its place and narrowed the gate. Of 1,000 writes that the nodes had time for, 20 collectors then saved 307, from 79. With a least width of one they saved over 500, but 100 collectors only 319.
So no rule in the client is enough, and both were left out: one busy node would also slow a client's other writes. The nodes would have to agree on which writes to take, as by their age.

**Test.** `TestScatteredCollectorsAreServedPastCapacity`, which is expected to fail.
