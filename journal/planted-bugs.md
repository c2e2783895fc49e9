# Can the simulator fail?

A simulator that passes says nothing until it has been seen to fail. We planted sixteen bugs, one at a time, and
counted the seeds that catch each. All figures are simulated runs on a shared machine.

## How they are planted

`go test -overlay` replaces source files for one build. One overlay holds all the bugs, each behind a test of an
environment variable, so there is one build and not sixteen. Build tags were rejected, since they would put wrong code
into the product's files. A panic is no catch, and a seed that catches a bug must pass without it.

## Seeds to catch

"Before" is the first simulator, on 70 seeds at 0.59 CPU-seconds each. "Now" is 200 seeds at 0.20, so about the same
time. The product gained some fixes in between. Counts this small are rough.

| bug | before, of 70 | now, of 200 | first seed | caught as |
|---|---|---|---|---|
| acknowledge on two copies | 23 | 58 | 12 | two durable copies |
| skip fsync | 70 | 188 | 1 | too few durable copies |
| skip the read check | 41 | 100 | 1 | missing point |
| let a restarted node vote at once | 1 | 173 | 1 | votes without a committed entry |
| trim above the floor | 57 | 169 | 1 | too few disks below a trim |
| drop one half after a split | 49 | 106 | 1 | missing point |
| apply a retry twice | 4 | 12 | 28 | stale value |
| write a point before its directory entry | 10 | 16 | 7 | missing point |
| survey in one round | 0 | 0 | story only | a majority votes without a committed entry |
| survey four of five | 0 | 7 | 12 | votes without a committed entry |
| keep no tombstones | 2 | 28 | 6 | no healing; in its story, votes without a committed entry |
| read after two replies | 6 | 18 | 2 | stale value |
| never commit on hearsay | 0 | 14 | 10 | no service |
| raise the floor past an unsettled split | 2 | 4 | 87 | too few disks below a trim |
| delete a former keeper's files at once | 1 | 8 | 33 | too few disks below a floor |
| start the right half of a replayed split | 0 | 24 | 23 | votes without a committed entry |

A survey in one round needs a report, a commit, a lost disk and another report in one exact order. No storm drew it.

## What made the difference

- **Check the cause.** An old disk that votes shows in an answer only if the wrong three seats then win an election:
  1 seed in 70. Requiring that a voter holds what was committed before it started fails at once.
- **Aim.** Independent faults almost never leave an entry on exactly three seats, or kill a leader between two steps of
  a move. Three scripted combinations now take their turn in the storm.
- **Cost was in the tail.** Runs with under ten ranges took 0.2 s and those with over fifty took 2 to 7 s, and clients
  spent most of their time between faults. Such runs are now rare and short, and each fault rouses the clients.
  Side by side, a seed fell from 0.59 to 0.20 CPU-seconds. It has half the operations and a third of the ranges that it had.
  Per seed, six of the bugs are caught less often than before (the directory entry by 8% of seeds, not 14%); per second, none is.

Wrong turns:

- Holding up all copies, to catch early deletion, took "past an unsettled split" from 9 in 200 to none: the left half
  needs its copy to raise its floor. After a split only the right half's copies are held up.
- The first "point before its directory entry" was caught as a refused write that appeared, a side effect of how it was
  planted. Only a missing point counts now.
- Two failures were the simulator's own. It counted a lost disk as made up for before the recovery was synced, and
  it demanded service for a client whose every known machine had left for good.

## Real bugs

The aimed faults and the demand for service in mid-storm found three:

- A split committed on hearsay sent the right half through recovery, which two dead seats then blocked (7% of seeds).
- A leader whose heartbeats got through, but not its entries, never yielded.
- A follower stayed loyal for six seconds to a leader that had removed itself.

Reading the code found the rest, and each has a story that fails without the fixes:

- A keeper that missed a split could be replaced in the left half, whose log alone could take its files past the split.
- A leader without a majority kept one follower from voting.
- Elections did not back off, so nobody won when a sync took over a second.
- Consent to one loss covered the next.
- The keeper that a range was salvaged from filled later holes with nothing.
- Salvage ignored a former keeper that had the whole history.
- New seats after a loss could have a lower generation than the seats that were written off.

## Where the simulator was blind

Each of these was found by reading a check and asking what would pass it.

| check | what passed | now |
|---|---|---|
| Agreement | It compared only seats that were not behind. A learner that had committed a wrong entry stays behind for good, and its story passed. | Every seat is compared at its own commit index. |
| Service, with a split in a recovered log | It was skipped for all ranges. | It is always tried, and only that right half may fail. A planted bug shows that the excuse hides no other recovery. |
| A full log | Any range short of keepers, even after the write, excused any other. | The same range, before the write. |
| Three copies | Any lost disk counted, so with two lost elsewhere one copy passed. | It must have had a seat. |

Three failures were the simulator's own. Seed 502976 at 70cb231 demanded service after a disk error, set before the lull, had taken
a third seat. Judging again at the end was rejected, since that would excuse seats which the product itself sent into recovery; the
check now names the cause. Seed 711078 at 4463e6a forgave a lost disk by the old floor of a keeper that was behind. And a stall let the
sync under way finish, with entries that came after it.
