# A node that missed the finish wrote by old settings

**Found** by a model testing the fix for [stale settings](../stale-settings.md). A node or gateway was cut off while `upgrade finish` ran. The admin then removed a bucket and ignored a tag.
It still took a write to that bucket, which overwrote a saved reading once the cut healed.

**Cause.** A node that cannot read the first range asks any other for its copy. There are no copies before version 7, so one that knew only of version 6 asked nobody, and its cache took that for a confirmation.
But its knowledge of the version was as stale as its list.

**Fix.** It asks at any version. This program answers after a range's read check at version 6 too, so the answer has every copy that was acknowledged, and the asker's idea of the version does not matter.
0.6.0 does not know the call. Its refusal counts as an answer if a hello then shows that it is a member, and the asker has not heard of version 7, since no upgrade is finished while such a node answers.

| option | verdict |
|---|---|
| Refuse writes before version 7 while the first range is down | Those writes are owed. |
| A hello from any node | A node that is cut off would answer itself. |
| A scan of any range of points, which 0.6.0 serves | It would also close the gap below. But an overload refuses scans, and one waits for an overdue step of the retention, which needs the first range. Judged by reading, and not built. |
| **Ask for the copies, and take 0.6.0's refusal for none** | Chosen. |

**What is left.** `finish` does not count a node that is cut off. If that one still runs 0.6.0, a gateway or node that is cut off with it keeps its old list. This is by reading, and no test shows it.

**Runs.** With the fix, the finder's script ran once each for a node, a gateway and its control. Each gave 503 for the removed bucket, and kept the reading.
`TestAGatewayThatMissedTheFinishOfAnUpgradeKeepsNoOldSettings` fails without the fix. Its first draft failed for another reason, as it finished with the earlier programs running.
Another test in the simulator keeps the list at version 6 with the first range out of reach. The question was also put to a real node of 0.6.0, without tokens, and was taken as answered. The denial of a token was tried only on a mock.
No real mixed cluster was run with its first range down, and no cost was timed.
