# Planned stops

## The problem

A fleet always has a dead machine. If two more of a range's five then restarted, however cleanly, the range had no leader to clear them, and
a survey needs all five. It stayed down until an operator forgot the dead one. `/health` invited this: it was 200 before a node's seats were cleared.

## Proving that a disk is current

| option | verdict |
|---|---|
| A clean-shutdown flag on the disk | A backup has it too. |
| A random token on the disk, left with one running peer | The node may be cleared through a leader that this peer cannot hear, acknowledge a write, and be restored. The peer then vouches in good faith. |
| The token, with any two peers | Every rejoin reaches one of any two. But the first start may spend it with two peers, and the next with the other two. |
| The token, with most of a fixed set of holders, and two at least | Safe. It needs a new stored record, which must not outlive the log beside it. |
| The same, with the seat's term, vote, last entry and fences in place of a token | Chosen. Two logs that end alike are alike, so nothing is stored, and a half-restored folder cannot pass. |

A holder vouches for one later start only, and not if its log has another start's rejoin, a change of voters, or a snapshot that could hide either.
It reads all this from its log when it is asked, so a farewell that arrives late is judged rightly too. A crash gives no farewell, and a holder that restarts has forgotten it:
after a blackout every seat is still awaited.

Our first version was wrong. A start in between can be cleared in the right half of a later split alone, unheard in the range that holds the farewell. Restored, the seat
then applied that split as new, and voted in the right half with an empty log. We found this by argument, while mending the excuse below, and then in 2 of 600 seeds of
`TestCleanStopsAndRestoresInAnyOrder`; 1,500 storms had not. Splits up to
the holders' commit indexes now start their right halves in recovery, and 900 seeds pass.

Five planted bugs each remove one of these conditions, and a story catches each: a second start, a rejoin, half of the holders, an older disk, and the right half.
Copies of cleanly stopped folders are two more stories. A seat that resumes owes a branch, as after a survey.

The simulator's rule that no seat votes without all that was committed before its process began cannot hold for a seat that resumes: it never had what was
committed while it was away. The first start to be cleared after a farewell owes what the seat held then. Every other start owes everything, as before.

## Waiting at SIGTERM

Only a leader knows which seats are cleared, and the node that is stopping seldom leads. So it asks the seats themselves. Of two that stop together the first by name goes.
It does not wait for a range that is down with nobody recovering, nor when all of a range's seats are stopping, or every shutdown would take the full wait.

## Two leaves at once

Each node saw six nodes, and both began. Checking a count of leavers would only narrow the race. A node now reports that it would leave, and begins when the summary
that names it has room for all who would. Otherwise the last by name gives way, never one that has begun. It costs a leave one or two beats of the tree.

## Splits after a restart

Three restarts with no writes made 37 ranges of 25 (138 million points, six processes, a busy machine). Ranges that were down counted as empty, so the mean machine
was tiny and every range too large. A split by share now goes by the greatest recent mean, and waits while many ranges are down: 24 ranges stayed 24. Two smaller causes: replayed
entries passed for load, and replayed points dropped out of a range's size. A range that is over its size, and that only its new leader can find a cut in, still splits. In the simulator's
ranges of a few kilobytes that added one or two.

## The simulator's excuses

| excuse | verdict |
|---|---|
| The right half of a split that came, uncommitted, with a recovery | A gap, now closed. A right half decides nothing until three seats have applied its split, so if no report has committed it, no earlier start can have counted there. |
| A writer that the directory has evicted | A gap that the client had since closed, by repeating directory entries freely. Removed. |
| Three seats that cannot know that a move has ended | Kept. Three of the six seats of a move are down. To go on they would have to act on an entry that may be uncommitted, while seats that have not applied the move's start could elect another leader. |
| A client all of whose known machines are away | Kept. Nothing can tell it where the cluster has gone. |

## Farewell comes last

At first the seats parted before HTTP requests were let finish. For those three seconds the node still answered searches, with seats that knew no leader, so a client
that asked it saw leaderless ranges. `TestSIGTERMHandsOverLeadershipFirst` failed in 118 of 499 runs, and had passed by luck before. Requests now finish first, and it passed 252 of 252.
