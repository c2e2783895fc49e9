# Replication: five seats, three copies

## The problem

An acknowledged write must survive any two machines being destroyed at once, and any node may come back with an old or
empty disk. Three-replica Raft acknowledges on two disks, so it fails the first. Ordinary Raft trusts what it finds on disk,
so it fails the second. History is nearly all of the cost, so five full copies would be two thirds dearer than three.

We began from a design with five voting seats, of which three keep history, and with rules for restarts and reads that a
small model had checked. The floor, splits, forgetting, retries and unsynced writes had not been modelled. This entry is
about what we chose where the design left room, and what was wrong with our first attempt.

## Choices

| question | options | chosen, and why |
|---|---|---|
| How does a new seat start? | A fresh Raft node with an id that it mints; or the same recovery as a wiped disk | Recovery. From the node's side the two look alike, and one path is exercised at every move instead of only after disasters. It costs one more log entry a move. |
| How do snapshots travel? | Raft's own message; our own | Our own. Raft refuses a snapshot that does not list the receiver, and ours lie at the floor, before a new seat joined. |
| How is a long log installed in recovery? | In one write; piece by piece | Committed entries go piece by piece, which is always safe and needs no memory. Only the uncommitted tail is one write, with the term and vote. |
| Where may the floor lie? | At any index; at checkpoint entries | Logs are trimmed at checkpoints. The state at an arbitrary past index would need a second replay; at a checkpoint every seat just keeps a snapshot. The floor itself is an entry, so it needs no messages of its own. |
| How is history copied? | Whole files; a scan | A scan, clipped to the hole. After a split the halves share files, so copying files would double the bytes at each split. A scan also resumes by key from any keeper. |
| How does a keeper move? | Swap it, then copy; add a fourth first | Add a fourth. Three copies stay whole throughout, and a hot range can keep the extra. |
| Who writes the directory entry? | The leader; the client, when the leader asks | The client. The order is the same, and a node needs no client inside its state machine. It costs a meter's first write one more round trip. |
| What does the retry table hold? | A window of sequence numbers for each client; one number for each borrowed writer id | One number. A client lends an id to each write in flight, so a row is 24 bytes. |
| How is an evicted writer told from a new one? | Register with each range; carry a log index from before the first attempt | The index. If nothing has been evicted since then, an unknown writer is new. No clock and no extra round trip. |
| Which position does a read check report? | The log's end in memory; the synced end | The synced end. Nothing is acknowledged before that, and reads wait for fewer entries. |
| How are heartbeats kept cheap? | One for each range; one for each pair of machines | Pairs, every 200 ms, with an echo that proves both directions. A range's own heartbeat runs every 2 s unless a follower lags. |

These were decided by argument and then put through the simulator. Only the read check was built both ways: see
[read-check.md](read-check.md).

## What was wrong

No random fault test found a lost write or a stale read within the promise of two lost disks; independent review found several ways to one. The tests found plenty else. Most rows have a
story in `internal/lab/sim` or a test in `tests/`; the rarer ones that seeds found have only that seed, at its commit.

| found by | what happened | now |
|---|---|---|
| simulator | A wiped node, told to leave, said at once that it was safe to switch off. It had not yet heard of its seats. | It waits until no peer has asked after it for 2 s, and no range is unavailable. |
| simulator | A node that was down during a split counted as an empty disk in the right half. With two real losses the range refused to start. | A disk vouches for ranges that split off a seat which it has held intact. |
| simulator | A client that only ever reached the leader knew no live seat when that one paused. | Successful replies carry the route if the client's is old. |
| simulator | After a failed fsync of the manifest, a restart read the edit from the page cache, deleted files, and lost the edit in the next power cut. | The manifest is written again at start, as the log's tail already was. |
| simulator | After an accepted loss in the directory, meters with surviving points could not be found by number, and nor could their new readings. | Accepting a loss rebuilds the directory. |
| simulator | A split that a survivor committed on hearsay sent its right half into recovery, which needs a leader or all five seats. 7% of seeds, once the simulator aimed its faults at splits. | Any cleared seat starts the half. |
| simulator | A leader whose heartbeats passed and whose entries did not kept the lead for ever. | It resigns after 1.5 s, and shuns the lead for a minute. |
| simulator | Followers stayed loyal for 6 s to a leader that had removed itself. | They drop it at once. |
| fault run | In a bridged partition a leader kept its majority, but most gateways could not reach it. | The lead goes to the seat that hears most. We had first thought of forwarding writes, which would not have helped reads. |
| review | A keeper that missed a split could be dropped from the left half, whose log alone could take it past the split. With two more losses the right half's last copy was unusable, and could be deleted. | It keeps its seat until the right half is safe. |
| review | A leader without a majority kept one follower loyal, so three connected seats elected nobody. | It resigns. |
| review | With syncs of about a second, every election timed out before its votes were synced. | Elections back off. |
| review | Consent to one loss outlived it, and would have covered the next in silence. A keeper once salvaged from filled later holes with nothing. Salvage ignored a former keeper that had everything. New seats could lower a range's generation. | Consent lasts a minute at most. Salvage ends with the floor, and waits for former keepers. Descriptors have an epoch. |
| simulator | Backing off elections too far left a range leaderless for seconds after its disks had recovered. Two inits at once could block each other for ever. | The wait runs from the seat's own sync. A failed init waits a random time. |
| process test | With every disk full, reads waited for an entry that only two seats had synced, and a lead was passed that nobody could sync a vote for. | A read goes by the majority whose logs end soonest. The lead stays put. |
| review | The census, added for speed, kept the count of seats that had since restarted. With two restored disks and two delayed messages, a keeper committed an entry that the range overwrote. Tens of thousands of seeds had not found it. | The count is dropped when any seat surveys. |
| review | The same hole for a learner, which no survey asks. | Only voters take a census. |
| review | **A lost write.** A leader is cut off and forgotten by mistake, and one follower is restored. A delayed request from the leader's own earlier recovery lifted the fence on it, and it acknowledged an entry that the others overwrote. So did a power cut that lost the unsynced fence, also one that a split had copied, and, after the first fix, an answer to an earlier fence. The simulator had only ever forgotten dead nodes. | Each report draws a new fence, which is synced first, and only the seat's answer to that one lifts it. Storms now forget live nodes. |
| review, simulator | With live nodes forgotten: two refusals answered each other for ever; a seat kept a fence in silence until the range needed that vote; late copies of old messages stopped a healthy seat again and again. | Fences are pressed on a timer and obeyed once. A survey that names a live node as forgotten is not answered. |
| simulator | A leader of two idle ranges found its jammed links once for each, so a meter's first write ran out of time. | A jam moves every lead off the machine. |
| simulator | A wiped node that was leaving counted its own pause as 2 s in which nobody had asked after it. | A late tick starts the wait again. |
| simulator | With all three keepers gone, a query said only that three connections had failed. | It asks the witnesses, which name the command to run. |
| review | `status` counted a keeper behind the trimmed log as whole, and ignored all reports in a leader's first second. | Neither. |
| a story written for an earlier fix | A new seat whose disk hung went on reporting, so its move never ended, and nor could any repair of that range begin. | The move is given up after 10 s. |
| the release's folders | Five nodes that all restarted at new addresses stuck in two starts of eight: one that had found half of its partners stopped looking. | It asks a live partner where the rest are. |
| simulator | Two of those fixes broke service: a survey was ignored for ever if it named a live node whose seat had been replaced, and followers stayed loyal for 6 s to a leader that had obeyed a fence. | The asker's descriptor decides. A request to rejoin ends loyalty. |
| simulator | With a jammed link and a partition or a full disk together, the lead stayed where it was useless. | No lead is offered to a jammed seat, and unheard seats count as able to elect. |
| simulator | A write that was cut at a new bound while its call was open ended as unknown, though every attempt was refused. | The halves learn that call's outcome. |
| simulator | A late copy of a fence that had been lifted stopped a healthy seat, as the third one down. | A running seat first asks whether the fence stands. |
| 100,000 seeds | A leader with a full disk stepped down for an election that one follower missed, and that one stayed loyal for 6 s. | A seat that is sent a leader's report says that it does not lead. |
| 100,000 seeds | A write's search made one hop for each round of dead seats, and ran out of time with live nodes known. | Its first pass goes on by itself. |
| 100,000 seeds | A forgotten keeper on its way out counted as one of three copies, in `status` and in the simulator's own test of health. | It does not. This one has only its seed, 4007476 at 1d42381. |
| more seeds, at 08048ab | 5016774: the lead kept going back to a jammed machine, since the others were leaving or had been stalled. 5022653: a late heartbeat renewed loyalty to a leader that had resigned. 5041528: a wiped node, cut off and told to leave, took silence for permission. | A jammed machine ranks last. Resignation outweighs that term's messages for 1.2 s. A node that has had no seat waits 20 s. |
| more seeds, at aeb37e9 | A leader with a full disk kept the lead, and refused writes, because the seats that it could reach were leaving and ranked no higher. | A full machine ranks below a leaving one. That mends seed 6082597, but the cause is inferred: two stories written for it passed without the fix, and were dropped. |
| process test | Seeds that were not among the founders had only each other to ask, and never found the tree. | A node also asks whoever told it of the cluster. |
| separate machines | Reads that waited on ranges with no majority counted as load, and healthy ranges were refused. | Once a read has timed out, one waits at a time. See [fault checks](fault-checks.md). |
| review | A link whose write failed at the wrong moment never woke again. | It signals itself. |
| review | `init` succeeded before the founders had synced their seats. | It waits. |

Smaller runs of seeds before those in [the promises](../docs/promises.md#simulator): 41,096 at 5df1681 with 5 failures, 15,062 at 70cb231 with 1, and
about 70,000 on commits and drafts between 6182583 and 3319347 with about 25. All were of service, but for one false alarm about the floor.

The guess that was most wrong: we expected trouble in the two ways of clearing a seat, which are the subtle part. They had been
modelled, and held. Nearly every bug was in liveness, in the census, or in forgetting a node, which we had written last and thought of as an
operator's rare tool. The bugs of safety have one shape: something counted a seat, and was not told when that seat lost its disk.
