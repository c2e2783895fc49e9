# Slow checks of copies kept an overload going

**Found by** a model testing an outage's burst. Five nodes shared two cores, and 15 clients made 5,000 queries a second.

**How it showed.** Other processes took most of the cores for 8 s. In the worst run no query was on time 22 s later, and 68% failed.

**Cause.** Slowness made work, in five ways. Calls for copies had no bound. Each was hedged after 200 ms, and its parts then went in calls of their own. It was dropped after 1 s with its reply, so the next ask was larger.
Queries then went the plain way. And a slow fill was raced at every keeper, refused, and joined by up to 31 more.

**Fix.** A keeper has two rounds of a client's calls to answer. A late reply is used, and at once raises the wait that counts as usual. Silence is judged by probes, and frees no place. Only faults send queries the plain way.
Fills are neither multiplied nor refused, and are raced only when their keeper is silent or others are idle. A range that fails its checks keeps its own calls until it has passed one.

**Tests.** Those of `sim/slowkeepers_test.go`, each of which fails without the fix.

**Runs,** one for each step, on a machine that others kept busy. Its speed drifted by a fifth, and the nodes are nearly full, so trust only the counts.

| build | on time before | from 3 to 9 s after: on time; failed | from 14 to 22 s: on time | what the counters showed |
|---|---|---|---|---|
| 0.6.0 | 99% | 5%; 12% | 100% | |
| Two calls that are not hedged, each hedged by 1 s | 88% | 0%; 19% | 72% | In a second run, over half of the calls were hedged, and half went alone. 50 fills a second failed. |
| Hedges go by the usual wait. No more fills for slow keepers. | 35% | | | As before the overload within 6 s. But fills were still raced and refused, and never caught up. |
| Fills are not raced or refused. Writes have 128 shares. | 81% | 0%; 8% | 45% | No fill failed, and under 5 queries a second went the plain way. The collectors' backlog had the cores. |
| The same with 64 shares | 97% | 38%; under 0.5% | 100% | |

**A sudden outage was not shown to be mended.** With heavier writes and the rate rising in steps, neither build served any rate on that machine. 0.6.0 had its copies after 25 s, failing up to 13% of the queries meanwhile, and then had 25 to 95% on time.
The new build failed 3% at most, but was still fetching copies after 75 s, with 18 to 65% on time. Writes now leave fills less of such cores.

**What is left.** Service is normal after about 10 s, not 2. Collectors send their backlog first, and the clients then have seconds of queries to decode. A sudden outage on nodes that writes nearly fill stays late. Fills have since [become cheap](../cheap-fills.md).

**Cost.** Under load a query waits where it used to go the plain way. A keeper that is alive and stuck is waited for longer while answers are generally slow. Fills for one busy keeper can hold up those for others.

**Wrong guess.** That a hedge after 1 s is harmless once calls are bounded. In an overload every call takes that long, so every part was asked of all three keepers.
