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

No random fault test found a lost write or a stale read within the promise of two lost disks; independent review found several ways to one. The tests found plenty else. Every row has a test
that [fails without its fix](#do-the-regression-tests-fail), most of them stories in `internal/lab/sim`.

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
| 100,000 seeds | A forgotten keeper on its way out counted as one of three copies, in `status` and in the simulator's own test of health. | It does not. |
| more seeds, at 08048ab | 5016774: the lead kept going back to a jammed machine, since the others were leaving or had been stalled. 5022653: a late heartbeat renewed loyalty to a leader that had resigned. 5041528: a wiped node, cut off and told to leave, took silence for permission. | A jammed machine ranks last. Resignation outweighs that term's messages for 1.2 s. A node that has had no seat waits 20 s. |
| more seeds, at aeb37e9 | A leader with a full disk kept the lead, and refused writes, because the seats that it could reach were leaving and ranked no higher. | A full machine ranks below a leaving one. Two stories for it passed without the fix. The third holds the disk just under its reserve, where syncs still succeed, and fails. |
| process test | Seeds that were not among the founders had only each other to ask, and never found the tree. | A node also asks whoever told it of the cluster. |
| separate machines | Reads that waited on ranges with no majority counted as load, and healthy ranges were refused. | Once a read has timed out, one waits at a time. See [fault checks](fault-checks.md). |
| review | A link whose write failed at the wrong moment never woke again. | It signals itself. |
| review | `init` succeeded before the founders had synced their seats. | It waits. |
| review | A surveyor drew no new fence for its own report. No loss could be made of this, since any fence of its present start is later than what it has lost. | It draws one, so that the rule has no exception. |
| review | **A lost write.** A node is forgotten, returns and counts again. Two backups from the time between are restored while it is paused. They skipped it in their surveys, and it alone had the latest write. | [A disk holds the fence, and not the order.](#where-an-order-to-forget-lives) |
| review | `status` called a range whole while one seat, cut off from a returned node, would still have skipped it. | Seats report their fences. |
| review | During a move, `status` let the new seat make up for a voter that was still recovering, perhaps from an old disk. | Every voter must run. |
| review | Once every seat had been jammed, a full or stalled leader had no successor for a minute. | What is wrong now ranks below what was wrong lately. Our first try sent the lead to a jammed machine when all disks recovered from one stall, so a last resort waits 200 ms. |
| seed 8032853 | A node missed a split, lost its seat in the left half, and got a new one there. That replaced the tombstone which vouched for the right half, where it then counted as a third empty disk. | A seat's record keeps the node's earlier seats in the range. |
| a tighter excuse | New clients had always been given a sound node that was staying. Without that, a seed that had given up its seats and restarted without hints knew no range while the other seeds were down. | It asks the nodes that its tombstones name. |
| seed 8503846 | After a jam in one range, the same leader could not pass on a second, where a new entry was stuck too, and waited out another 1.5 s. | Just after a jam, it waits a fifth as long. |
| use by hand | A second process under a live node's name was ignored in silence. | Peers log an error. |

Smaller runs of seeds before those in [the list of runs](fault-checks.md#the-simulator-up-to-010): 41,096 at 5df1681 with 5 failures, 15,062 at 70cb231 with 1, and
about 70,000 on commits and drafts between 6182583 and 3319347 with about 25. All were of service, but for one false alarm about the floor.

The guess that was most wrong: we expected trouble in the two ways of clearing a seat, which are the subtle part. They had been
modelled, and held. Nearly every bug was in liveness, in the census, or in forgetting a node, which we had written last and thought of as an
operator's rare tool. The bugs of safety have one shape: something counted a seat, and was not told when that seat lost its disk.

## Where an order to forget lives

Recovery rests on one rule: nothing on a disk can show that it is current. We had applied it to logs and votes, and stored the operator's order
beside them as if it were a fact. It is a claim about the present, and a backup brings it back. The simulator had both faults, but in several hundred
thousand seeds never drew the order of events that this needs.

| option | verdict |
|---|---|
| Record the node's return in the log | The restored disks lack that entry too. |
| Have seats remember the orders that they lifted | A seat that never got the order has nothing to say. |
| Let an order expire | A promise would depend on a clock. |
| Keep the order only in memory | Safe against backups, but a cluster of five with one node forgotten would need its operator after every blackout. |
| Memory, or the fence on three disks | Chosen at first, and [withdrawn](bugs/old-order-to-forget.md) for the one above: disks whose seats have been replaced hold the fence too, and `status` does not count them. |

None but the last was built. A survey passes on the fence and a report passes on the order, since only a report is known to be fresh. That also
lets a wiped seat learn the order from running ones, which it could not before.

One case remains, and [the promises](../docs/reference/promises.md#their-limits) count it as an old disk. A node that is away from before the return until after its
own seat is replaced still holds the order. With two backups of that time it cannot be told from a cluster in which the order has just been given.

## Do the regression tests fail?

We undid the fixes in 60 ways, one at a time, and ran the test meant to guard each. That was done once, with a throwaway script.

| finding | fixes |
|---|---|
| They had no test of their own, or only a seed or a chance in a process test. Each now has one. | A missed split counted as an empty disk; routes in successful replies; the manifest's second write; a split committed on hearsay; the bridged partition; elections after a long stall; two inits; `init` before its sync; reads and leads with most disks stuck; a full leader that hears most, or among leaving seats; the three ways in which `status` counted a copy that was not there; new addresses; seeds that are not founders; the surveyor's own fence |
| Their story passed without them, or only got stuck. Each now has a direct one. | A late fence; an old survey; obeying a fence once; a survey that names a replaced seat; a fenced leader's followers |
| Their story fails under only one or two of its eight seeds. | A late rejoin; a blank node's wait; a split committed on hearsay |

Most in the second row had been masked by a later fix that mends the same symptom more slowly. A story that asks only for service in the end
cannot tell two such fixes apart, so the new ones check the first effect.

## Sieges

No storm has found a lost write, and review has found several, so the storms were the wrong shape: they spread faults over a cluster. Our first attempt to aim
them drew 75 random faults at one range, with single kinds of message delayed. It caught none of five bugs that we put back, in 300 seeds each.
The second always builds the core of the danger, an entry that a forgotten leader has counted on a disk which then loses it, and draws only what happens around that.

| bug put back | seeds of 150 that catch it |
|---|---|
| Fences shut out nothing | 69 |
| A report does not wait for its fence to be synced | 8 |
| A request to rejoin lifts a fence | 2 |
| An answer to an earlier fence lifts a later one | 0 |
| A backup brings back an order | 0 |

So a clean siege says little about bugs as narrow as the last two. Only their stories catch them.
