# A batch of many moves was never saved

**Found by** models testing writes and recorded calls, at a8378ce3.

**How it showed.** Ids were unique, and each of 2,000 meters had one reading on a feeder and the next on its neighbour. An idle cluster answered 503 ten times, and saved under 300 points.

**Cause.** Only one of a meter's feeders can have the turn, so a piece was cut at the first pair that had to wait. In such a chain that is every second pair. Each cut cost a round, and each repeat began at the first.

**Fix.** A write with over 16 moves asks for the rule of ids. If they are unique, it goes in layers, of which the n-th has each meter's n-th feeder. An HTTP body that needs over 128 layers is cut into turns.
One registration also asks for no more yields than a range has room to keep apart, since merged ones could turn it back at every try.

**Restores too.** A model testing the operator's tools found that a restore of 60,000 moved meters wrote nothing in 150 s, for its yields. A restore of a chain of 3,000 had not ended after 90 s. Both bounds hold for restores.

**Rejected.** Putting off single pairs: a piece is a run of keys. Cutting bodies from 17 layers on: a model testing the fix found that 200 meters on 17 feeders each then went one meter to a turn, and took over 40 s in place of 1.

**What it costs.** Such a write takes one more round trip, whatever the ids. One meter on hundreds of feeders still takes a round for each, and so may outlast a collector's time limit.

**Tests.** The stories in `internal/lab/sim/bounds_test.go`, with two planted bugs, `TestABackupOfAChainOfMovesIsRestored` and `TestABodyThatMovesAMeterThroughManyFeedersIsSavedInTurns`.
