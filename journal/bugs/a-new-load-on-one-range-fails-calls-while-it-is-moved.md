# A new load on one range fails calls while it is moved

**Found by** the recorder on [485 servers](../the-largest-fleet.md). **It is open, and has no test.**

**How it showed.** 80 writes and 160 reads a second began on the last range, beside the main job's own first seconds. 184 owed calls failed in 30 s, with no fault.

**What the counters show.** The hosts were sound. The two leaders lost 19 to 27% of their time to them, as every server did that sent 3,000 packets a second, and 1% before.

- The main job already took half of each core. One leader was a gatherer too.
- Over a third of the calls came by HTTP, through any of 485 nodes. So each new leader or keeper had hundreds of first connections to take.
- A full leader refused up to 600 writes a second, where 80 were new.
- The range split once for load. In the next 10 s its lead was passed twice, and a keeper was moved four times, mostly for overload. Each change began the probes for a split anew, and the next split was for size.

We infer that the moves added more than they relieved: the same load later fitted, with 40% of a core idle.

**What might mend it.** The balancer could leave a range where it is once it has filled a second machine in a row. But the recorder's writes span all its feeders, so a split does not share them either.
No change was tried. The simulator and the balancer's model charge nothing for a first connection, so neither could have judged one.

155 of the errors say that one keeper was busy, and that the client's earlier calls to it would use up the time. They name no other.

**[A second run](../the-largest-fleet.md#the-main-job) was worse:** 2,151 owed calls failed in 50 s. Two thirds of the errors name one full server.
