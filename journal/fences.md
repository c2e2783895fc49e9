# Fences, as built

**The problem.** The [relay's plan](relay.md) had two costs that were not acceptable. A delete by meter needed the first range, to raise the era. And a point in doubt could end as unknown for a delete of
*other* meters, once its leader had restarted. It also left open what closings would cost the first range on 3,000 machines.

## A delete by meter

| option | |
|---|---|
| Raise the era, and log it in the directory, as planned | The delete fails while the first range is down, though it needs none of its keys. |
| **Close the directory's fence, and let its leader open it** | One entry in the directory, whose majority the delete's look-up needed already. |

While that fence is closed, saved entries are answered with none. A gatherer then vouches for nothing, and a direct write closes its own range, which the plan already did for a write with no fence.
So the meter's range gets an era that began after the delete either way. The model does not have this variant. The simulator has a story and a planted bug for it.

**What the plan missed.** A client heard of a new version only every 10 s. Just after `upgrade finish` it could have deleted by meter with no closing, while others already sent adds.
A node now asks for a new handshake once its version has risen, and a delete that hears of version 7 through its look-up closes the fence and looks again. So every connection for calls is dialled once more at an upgrade. That was found by reading, and no run showed it.

## A point in doubt

| option | |
|---|---|
| A second fence, and each seat's memory of keys, as planned | A restart forgets the keys, and the sender waits for the first range while the fence is closed. |
| Keep the deleted keys in the state | It would name meters that a purge must take out, as the record of changes does already. |
| **Use that record, and keep only which entries came before which era** | At most 256 pairs of numbers. It outlasts restarts and splits, and waits for nothing. |

**What remains.** The record blurs a delete to its whole feeder at a purge, and once a range has had some hundreds of later ones. A point in doubt on that feeder then ends as unknown, if its sender's era is from before the delete.
A hash of the meter would narrow that, but ids can be guessed, so it would still name the meter. The leader's trail [now clears most such points](bugs/an-earlier-delete-left-points-in-doubt.md).

## The first range's load

A machine makes one raise for all the closed ranges that it leads. The pause before the next doubles from 0.1 to 8 s while they keep closing, and is at most 0.5 s if a closed range has sent an add back.
Meanwhile its leader spares the adds of other meters. The first range answers all waiting raises by one entry, with 20 ms between two that are shared.
So 3,000 machines that all keep closing make 375 calls a second, and at most 6,000 if all send adds back too. Those figures are arithmetic; no run had that many.

Opening only on demand would cost an ordinary cluster nothing at all. But every range begins closed, so a cold start's first adds would all have gone directly.

An `Open` names the entry that its leader had applied when the raise began, in place of the one that closed the range. One raise then opens both fences, and still gives an era to the earlier closings if a later one has come.

## Stale adds in a cold start

On [120 servers](relay-on-120-servers.md), 3.0 million adds were stale with no delete and no moved meter. The counters do not say why. We infer two causes, and each has a story that failed before its mend.

- A gatherer had listed a meter, and its sender then wrote it directly, as 201,000 points in doubt were. The directory took the repeat for a familiar meter, and with undeclared ids the look-up could not say otherwise. So the write closed its range.
  The look-up now reads a meter's first two entries. That tells whether it has another, and stays short for an id that is on thousands of feeders.
- A first offer had no era, or one from before the directory's fence. A plan now brings the newest that its node has logged.

## The planted bugs

Each of the 26 rules is planted, four of them in two ways. Where the log checks again what the leader has, both checks are taken out. No story failed without its bug, except by its own mistakes: one expected a reading twice in an answer by meter, and one counted a raise from its own set-up.

One of the 30 is a mistake that reading found before it was built. With undeclared ids, the old look-up reads only the empty feeder's entry, since no other is joined. A gatherer that vouched by it would let a late add stand beside a correction that had no feeder.
So where an undeclared id is on several feeders, its first write on each goes directly.

## Runs

| run | result |
|---|---|
| `meterline delete --meter`, 40 times on five processes, in turn with the program from before the relay, at a load average of 250 on 32 cores | Medians of 150, 217 and 207 ms, against 126, 194 and 200. The machine was starved, so this shows only that the new entry works. |
