# Retention brought back a replaced value

**Found by** a model testing readings with no feeder.

**How it showed.** Readings were sent with no feeder and then with one. With retention on, a third of the answers by meter had the first value again, and after `retention off` some stayed for good.

**Cause.** The copy on the empty feeder is hidden only while its replacement is stored. Each range moved its horizon at a phase of its own, so the replacement often went first.

**Fix.** Retention keeps the order that deletes do. A node or a command first has the empty feeder's ranges step, in key order since the last may hold other feeders too.
The time that all have reached bounds every other range's step, and its adoption of a new period. A range now has one of 128 phases, which bounds the extra flushes.
Hiding the copies in readers was the other choice. It would have left them stored after `off`.

**Cost.** While a range of the empty feeder is down, nothing expires elsewhere, and slow clocks there make all ranges late. The admin log has the nodes' requests.

**Later.** A query could read the copy before the first step and the named feeder after the second. It now [reads the copy last](delete-uncovers-replaced-copy.md). The simulator's ranges step without this order.

**Test.** `TestRetentionUncoversNoReplacedCopy`.
