# Key order and the meter directory

**Decision.** Keys sort by feeder, meter, channel, time. A directory of (meter, feeder) entries lives in the same key
space. A query by meter reads it every time, and fetches from the feeders it listed last time alongside. Most queries now
[do without it](skipping-the-directory.md).

## The problem

Two queries matter: one meter for 90 days, and one feeder for an hour. An analyst gives the meter number alone. That
number says nothing about the feeder, and a few percent of meters have changed feeder, most often during the very
outages that people then ask about. Only one of the two ids can lead the key.

Figures below come from `go test ./client -run '^$' -bench 'FanOut|Directory|Query' -cpu 4`: the real client and
sockets on loopback, with five model nodes in the same process answering from memory. They are medians, given as the
range of three runs. The 32-core machine was shared (load average 20 to 30), and one benchmark was seen anywhere from
0.8 to 2.0 ms at different times, so compare only within a table.

## Which id leads

| order | meter query | feeder query | verdict |
|---|---|---|---|
| feeder, meter, channel, time | a lookup, then one range for each feeder it has been on | one or a few adjacent ranges | chosen |
| meter, channel, time | one range | about one range for each meter | measured below |
| time first | every range in 90 days | one range | not built: all writes land on whoever owns "now" |
| both orders stored | one range | one range | not built: six copies, and a write would have to be atomic across two ranges |

With the meter first, a feeder's meters fall at random. By arithmetic, 1,500 of them touch 1,481 of 60,000 ranges. We
measured that cost by cutting one feeder of 1,000 meters into more and more ranges and reading its hour:

| ranges | wait |
|---|---|
| 1 | 1.8 to 1.9 ms |
| 10 | 1.7 to 1.9 ms |
| 100 | 4.1 to 4.5 ms |
| 1,000 | 28 to 30 ms |

That is 15 times slower, before any read check or disk. The client reads eight ranges at once, and one built for such
fan-out would do better, but its wait would still be that of the slowest of a thousand keepers. Ten ranges cost
nothing, which also says that splitting a hot feeder is cheap for its readers.

The price of our order is that a burst on a few adjacent feeders lands on a few ranges. Splitting by load has to
answer that.

## Finding a meter's feeders

One meter's last hour, where the lookup weighs most:

| way | wait | complete? |
|---|---|---|
| No directory read, as with a trusted cache | 122 to 127 µs | No: misses a feeder that was added since |
| Directory, then points | 251 to 253 µs | Yes |
| Directory, with the guessed feeders alongside | 213 to 226 µs | Yes |

A cache with an expiry was ruled out, because it would silently drop acknowledged points for a while after each feeder
change. Invalidating caches needs a list of clients, or a clock.

We guessed that fetching alongside would hide the whole lookup. On loopback it hides about a quarter, and in one noisy
run the two ways changed places. A call there is nearly all system calls and wake-ups, and two calls on four cores
overlap little. What the guess saves is a round trip and a read check, and this benchmark has almost none of either.
On a simulated network it saves the round trip (`TestGuessDoesNotStandInForTheDirectory`). We kept it, and have not
measured it between machines.

It is safe because an entry is acknowledged before the first point of its pair is proposed, and both reads begin after
the query does. So any point acknowledged before the query has its entry in what the query reads. The guess only
decides what is fetched early.

An entry is an ordinary series of one point, so the directory needs no code of its own to split, move or be repaired.
An entry for an 8-digit meter and a 5-digit feeder is a 16-byte record, so 40 million make about 640 MB a copy, before
any index. Entries are never removed: a stale one costs an empty scan.

## Who writes the entry

The leader knows which pairs it already stores, so it names the new ones, and the client writes their entries and
sends the piece again. Live meters cost nothing extra, and a new one costs two more round trips once. The other ways
were not built. Writing entries with every batch doubles the writes, and having the leader write them puts a second
client inside every node's state machine.

The entries go under a second writer id. A range keeps one sequence number for a writer, and on a young cluster the
directory and the points share a range, which would take the points for a repeat of the entries.

## What ordered keys gave the client, and what went wrong

Ranges never merge, so every bound ever seen is a bound for good. The route cache is therefore a sorted list by start
key in which each entry reaches only to the next, and no code compares overlapping spans. A scan resumes by key, so a
hedge, a split and a broken connection are one case: the first frame that starts at the next key wins.

Writes were harder, because all pieces of a write share a sequence number.

- **Two pieces must never meet in one range**, or the second is acknowledged as a repeat and lost. We found two ways by
  reasoning, not by a test: a stale, wider route learnt again after the cache dropped a newer one, and a piece that
  left a remainder for the next round twice. Each piece now carries the bound that parts it from its left neighbour.
- **The first form of that guard blocked every write to the root range.** Its zero value, time 0, sorts after the
  first key. The seeded test passed with this bug, since a failed write is a safe one. It showed only when we asked why
  three quarters of the outcomes were unknown. It now demands that a write with time to spare does not time out.
- **One half's log index says nothing about the other's.** After a split both count on from the same number. A retry
  that moves to the right half must lower the index it vouches for, or it can be applied twice after an eviction.
- **A read never asked a node twice.** In 2 of 1,000 seeds a query failed with its nodes healthy, because its calls
  to them had been lost without a reset. It now asks again after 750 ms. After that, 2,000 seeds passed.

We planted eleven bugs in the routing code. The tests caught seven at first, and ten after three were added. The one
still not caught needs a piece to grow when it is cut in two and encoded again.

## Still open

Each call has a goroutine that copies frames to the caller, so that the caller can wait for a hedge timer and several
keepers at once. A bare call on one goroutine, with no copy, directory or order check, is the floor:

| mean wait | client | bare call | no network |
|---|---|---|---|
| meter, 90 days | 1.6 to 1.9 ms | 1.0 to 1.4 ms | 0.7 to 1.1 ms |
| feeder, one hour | 1.5 to 1.9 ms | 0.7 to 0.9 ms | 0.7 to 0.8 ms |

We had aimed at 1.2 and 0.5 ms, and did not reach either here. Smaller frames, to start decoding sooner, made no
difference (32, 64 and 256 KB all gave 1.8 to 2.2 ms). In a profile of the feeder query, decoding took 0.85 ms, the
checking pass 0.17, names and clipping 0.17, and about 0.55 ms was spent off the caller's goroutine. The next thing to
try is reading the first call on the caller's own goroutine, and hedging from a timer.
