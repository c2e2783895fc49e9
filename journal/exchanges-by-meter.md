# Exchanges by meter

## The problem

Up to e91e0900 an exchange lay beside its readings, under a feeder. Readings move between feeders, so each act that could part the two had to copy it first: a delete by feeder, a restore by feeder, a change of ids.
Each copy raced with declarations and with other deletes, and each reader had to chase copies that moved while it read. [bugs/](bugs) has over twenty entries on that, and eleven tests still showed wrong answers. A pull of changes showed no exchange at all.

## Options

None of the losers was built, so these are arguments and not measurements.

| where | for | against |
|---|---|---|
| Beside the readings, with more guards | No migration. | Each of the last fixes had bred another race. |
| In the settings | Every increase reads those already. | One range, read whole, and up to a million exchanges. |
| Inside the directory, among a meter's entries | One scan gives feeders and exchanges. | Every listing, filter and sift of the directory must skip them, on the path of writes too. A loss there is mended unasked, and backups leave it out. |
| **A key space of its own, by meter** | Nothing else has to skip it. It has its own marks, record of changes and part in a backup. Other records of meters can lie beside it. | One more scan for an increase. |

The last was chosen. A feeder's increase loses its look-up of other feeders' exchanges, and gains that scan.

One run, on five nodes that shared four busy cores, with 20,000 meters of 25 readings and an exchange each. The times are medians of a day's total increase over HTTP, and differences of a third are within the noise.

| | a feeder of 100 meters | one meter | all |
|---|---|---|---|
| e91e0900 | 11.5 ms | 4.3 ms | 302 ms |
| This program at version 5, which looks in both places | 18.3 ms | 5.8 ms | 482 ms |
| At version 6 | 10.2 ms | 5.3 ms | 369 ms |

The move was cut off by killing `upgrade finish` and then every node. It had ended by itself 3 s after their restart.

## Decisions

**Where it holds is worked out on reading.** Joined feeders share it, as before. On another named feeder the id may be a namesake's, and only the readings can tell.
The first rule was pace alone: the two legs of the step add up to no more than ten times what the neighbouring steps allow. That fails for a meter that was idle, whose pace is zero, so a step also fits if the exchange leaves it less growth than it would have without.
It was also too loose. A meter is usually silent around its exchange, so its own feeder did not contest it, and a daily namesake that read 50 and 60 took an exchange from 82 to 0: a measured 182 for 100.
So an exchange explains a step only if it halves its distance from the neighbours' median.
Two bounds on the pace then decided the rest, and each gave a wrong figure with no mark: 9.9 for 9 within the lower, and 2.7 for 8.7 beyond the upper. No bound can be right, since use has none.
Marking all of those steps marked plain refilings too, which the simulator holds to be measured. So a record now has **prints**: hashes of the last two readings before it, taken when it is declared. A register that has either inherits it.
Taking them at the delete would also serve exchanges that were declared before their readings, but puts a write before every delete by feeder.
Without a match, a step is left alone only on proof: a leg would run backwards, or the two feeders' readings cannot be one register's. Every other is marked. The cost is one marked step for a namesake of a deleted meter, until an admin decides.
For a time a step that the exchange explained inherited it too. But a namesake's own leap gives the same points as a refiling that corrects the readings, so now only prints inherit, and both of those are marked.
So is the refiling of an exchange that has no prints, as it was declared ahead of its readings. The move to version 6 takes them, and a restore of an older backup takes them from a second pass over its readings.
The readings are sought by number and not by time, so the verdict does not depend on the window.

**Two tests conflicted.** One wanted a measured figure for a namesake with the very same values, and one wanted a half-refiled meter right or marked. The inputs are equal, so both get the mark. An admin ends it by deleting the old copy, or by withdrawing the exchange for that feeder.

**A record remembers whether ids were per feeder.** The plan was that such ids confine every exchange to its feeder. But then declaring them would part an exchange from readings that had moved before, which used to be mended by copying.
Testing every exchange against every namesake would cost the square of the feeders. So only those declared under other ids are tested.

**A replaced record stays, as a marker.** Deleting it would take a second call, which no write is atomic with. A withdrawal would not do, since that shields its feeder from the exchange that replaced it.

**Restores and the move write amendments.** A hold on the exchanges' keys would have refused declarations for the hours of a restore, and would have shown as a loss. An amendment lapses if its keys are written or deleted after its check, so a sender that is paused undoes nothing.

**The move has one flag, set at its end.** Until then readers read the old keys and then the new, which misses none, since each is written before it is deleted. A flag at the start would have saved that double read, but a loss of the settings could take it and hide exchanges for good.
Leaving the old keys in place, unused, would have spared the rewriting of files. But a meter with only an old exchange counts as known to its range, so the surveys would have had to look for them for ever.

**A loss of exchanges doubts all declarations.** That marks more than it must. It needs no second kind of confirmation, and the exchanges share the settings' range until they outgrow it.

**A pull gives the readings beside an exchange.** They are added to the ranges' records as boxes, so no point comes twice. Rewriting the readings at the declaration would have raced with their corrections.

## Wrong guesses

- That a client's version could decide where to read. It can be ten seconds old, and the move can end within that.
- That a mark in the restore's range could confirm the restore before an amendment. Each mark turned that very write back, for ever.
- That records which change at once are also read at once. A frame can end between two, and a reader then saw each replaced by the other. Such a meter is read again.
- That one record is read at once. A frame can end between its points too, and a reader then mixed two declarations. The simulator showed it once the prints had shifted its timing. That meter is also read again.
- That a write outside the points was ordered like any other. Only readings were, so a late copy of a declaration could have undone its correction.
