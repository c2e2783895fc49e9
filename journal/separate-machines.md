# The rebuilt system on separate machines

Writes, copies and overload control were rebuilt on one 32-core machine, which can carry a tenth of the utility's writes or a sixteenth of its burst.

## The questions, written before each run

**16 servers and 16 drivers of eight cores.** Nothing smaller can offer the whole load: the drivers alone needed 82 cores for the burst, and its bytes must cross a network.

1. Do 16 clients fill their copies of 800,000 meters within ten seconds, and is the burst then on time, also with two servers killed?
2. Are scattered lines from 40 million meters all saved, at what p99, and on how many cores beside districts'?
3. What are the calm p99 and the servers' cores at 20,000 `daily` queries a second, against the bare network's?
4. Can gateways on the readers' machines serve all of those as Arrow?

**100 one-core machines, with a tenth of the load.** As processes, 100 nodes share 32 cores with their driver and a packet is nearly free, so they cannot show this.

5. Do gatherers and clients hold where a packet costs 100 µs of the only core, while 2% of the machines fail?

**1,000 of them,** only once those 100 hold.

6. Does a machine's cost stay level, and what is the busiest node?
