# The end of service at version 4

## Problem

Release e91e0900 served at version 4 until `upgrade finish`, so that it could run beside a8378ce3. Seven known bugs held only then, two of them losses.
To soften them it had an audit of merged rows, surveys that spared every copy, and a gate on each field of version 5.

## Decision

The program speaks 5 and 6. An older folder takes a full stop, and a range serves nothing until it has logged version 5 or later. Version 4's rules stay in `Apply`, since its logs replay.

One limit shaped the rest. After the stop the cluster is at version 5, so e91e0900 can be put back, and must replay every entry alike.
The conversion can thus use only entries and fields that e91e0900 knows. The first idea, a converting entry that yields all merged rows, would have changed what `SetVersion` means.

## Merged rows

| option | outcome |
|---|---|
| Keep the audit before the entry | It reads other ranges, which do not serve yet either. |
| Yield each pair under a merged row | Nothing lists them. |
| **A `Resurvey` before the entry** | It yields every row of the empty feeder, and is logged only if one is merged and has its turn. |

Leaving the `Resurvey` out did not fail the simulator's story, since the upgrade's survey yields the same rows, and writes are looked up until then. It is needed where the entry orders no survey,
in a range that is still in its first, and where e91e0900 is put back meanwhile, which would take the rows for audited.

The survey that only compared, and ended few turns, relied on the audit and went with it. So the first polls after a full stop are slow for more clusters than they were after `finish`.
Rolling through e91e0900 avoids that. A range that is still in its first survey, from before format 4, and has such a row, now disputes its differing copies where it would have dropped them. That marks more, and loses nothing.

## Old debts

At version 4 a debt could be older than another feeder's value, if it arose while unique ids were spreading. Its payer must overwrite nothing, but no field says how old a debt is.

| option | outcome |
|---|---|
| Pay before logging version 5 | Payers scan their own range and others, which is service at version 4. |
| Write the debts off before the entry, and let the survey find the copies | A survey that has already passed the meter leaves a copy, which a total counts twice. A reading that is only moving is disputed. |
| Mark the debts by yielding their rows | Ordinary yields look the same. |
| **Remember the entry's index, and keep it in the log** | Each seat learns it by replaying. Two lines hold up the floor and splits until such debts are paid. |

Only the last was built. The cost is that a sound correction which the stop cut off is not passed on either. It was never acknowledged, a query by meter names it, and sending it again mends it.
A snapshot that an accepted loss makes while such a debt is unpaid forgets its age. But [no debt from before a loss](bugs/a-loss-brought-a-paid-debt-back.md) now overwrites anything.

## What was nearly missed

A node of e91e0900 that has yet to join a cluster sends envelopes of version 4. Refusing all such envelopes, as raising `format.Earliest` did by itself, kept it out of a cluster of version 5.
The simulator showed that at once. But taking them all would let a new node join a cluster of version 4, and its own envelopes would then end that cluster's way back. So only a node with no cluster refuses them, and only from one that has one.
