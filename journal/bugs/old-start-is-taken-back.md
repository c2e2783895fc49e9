# Peers that restart take an old start back

**Found by** a model testing nodes whose name was taken.

**How it showed.** A node froze, an empty machine took its name, and the other four were restarted in turn. The second then stopped and the first woke. It ended with a panic in Raft, whose leader had the second's progress.

The simulator then showed a loss, under 7 of 8 seeds, with both processes at one address. Two restarted peers were cut off, the second process and the other two saved a write, and the first woke beside the restarted two. The three elected a leader, and a query lacked the write.

**Cause.** Peers remembered only in memory that a start is over. The first ran on without recovering from what the second had done in its name.

**Fix.** A Rejoin entry names the start that asked for it, and the range's state keeps each seat's latest. A message to another start of that seat carries it. A running seat whose log lacks that entry recovers before it acts on the message, since every later start was cleared with it. Entries of earlier releases name no start, and replay as they did. An accepted loss clears the record.

Ignoring every seat that was cleared before its latest admission was rejected. An entry that commits late, for a start that has ended, would have stopped the very seat that helped to commit it.

**Cost.** A snapshot grows by up to about 40 bytes a seat. So does each message to a seat that was cleared by a survey or a farewell, until it next rejoins. If a late entry commits without a seat, that seat rejoins once more, for which it needs three others. That [can stop a range](late-rejoin-stops-a-range.md).

**Still open.**

- A second process that is cleared by a survey leaves no entry, and the simulator shows the same loss. It would have to vote only once a majority of the others had recorded it, which after a blackout no leader can arrange. No such fix was built.
- By reasoning, so does one whose entry the two peers hold but have not applied when they are cut off.
- A peer that has not restarted ignores the first process, and tells it to start again only if the two had different addresses. Otherwise it must be restarted by hand.

**Tests.** `TestAWokenProcessLosesNoWriteThatItsSuccessorSaved` and `TestANodeWhoseNameWasTakenRecoversThoughItsPeersHaveRestarted` fail without the fix. `TestAWokenProcessLosesNoWriteThatItsSuccessorSavedAfterABlackout` is expected to fail.
