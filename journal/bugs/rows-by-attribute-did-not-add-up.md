# Rows by attribute did not add up to the plain total

**Found by** a model testing the connectors, and one testing the clients.

| how it showed | cause |
|---|---|
| Two meters with one undeclared id drew 11 kW, and their rows had 1 kW once the id's tariff changed. | A few changed meters were read by id, which takes readings at one time for copies. |
| A moved meter of 4 kW had 5.5 kW after its move, and lost a step of its register, unmarked. | If its rows named feeders, each feeder was added up by itself. |
| A change that was due put load in nine buckets that had not begun. | Each stretch found its own present, and one in the future was taken for a slow clock. |
| A meter that went from A to B and back within a day was two meters of A's row. | Each stretch's loads were added as if they were of other meters. |

**Fix.** A read by id tells namesakes apart, as the plain total does. Feeders are merged as in the plain total, and then labelled. All stretches share one present, and a meter's parts of one bucket are joined before they are added.
[The decision](../queries-by-attribute.md) has the other options, and what is left.

**Cost.** None showed in the timings there.

**Tests.** `TestRowsByAttributeAddUpToThePlainTotal` and `TestATotalByAttributesEndsAtThePresentThoughAChangeIsDue`.
