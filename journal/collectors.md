# Collectors that lose readings which the cluster never saw

**The problem.** A model ran real collectors against abbebab. No acknowledged point was lost, but readings were dropped before any acknowledgement, and mostly with no alert:
Telegraf beside a frozen node, the JavaScript client on any 503, and Telegraf's version 3 output always.

## Telegraf beside a silent machine

Telegraf 1.39.3 sends one batch at a time, to an address drawn at random, and waits 5 s for a silent one. Its version 2 and 3 outputs then end the flush without trying another.
With one of three silent, a batch costs 3 s on average, so the rate is a third of the batch size a second. No node can help, since the one at fault is frozen.

Five nodes on one busy machine took 20,000 readings a second for 70 s, and one of three addresses failed from the fifth second. One run each.

| output | batch; buffer | fault | behind after 70 s | lost |
|---|---|---|---|---|
| 2 | 5,000; 1 million, as the manual had it | frozen | 1,195,000 | 190,000 |
| 2 | 100,000; 5 million | frozen | 360,000 | none |
| 2 | the same, with no feeder tag | frozen | 200,000 | none |
| 2 | the same | killed | none | none |
| 1 and 3 | the same | frozen | 100,000 each | none |
| 2, through HAProxy | 5,000; 1 million | frozen | none | none |
| 3, through HAProxy | 100,000; 5 million | frozen | 2,154 | none |

The manual gives the large batch, as it needs nothing else, and a load balancer for higher rates. A shorter time-out was rejected: a node may take 3.5 s to say why it refuses.

## When is a node cut off?

A balancer is only as good as `/health`, which stayed 200 on a node whose peers were all frozen.

| rule | why not |
|---|---|
| No peer answers | Two nodes that are cut off together pass. |
| Most partners are silent | A lost zone of three can be over half of a node's partners, while all its ranges serve. |
| The first range cannot be read | Every node fails at once when that one range is down. |
| **No majority is heard in most of the node's ranges** | Chosen. A node with no seat goes by the tree's replies. |

## Counting refusals

Each way of refusing had to note itself, and three did not: an unknown path, the check of the cluster's name, and the limit on connections. The count now goes by the answer's status, outside all handlers.

## Retry-After

The JavaScript client 1.35.0 reads it as milliseconds. The Python client, by its source, uses it in place of its own backing off, so five retries take five seconds.
Both are known by their `User-Agent`. Leaving the header out for all would harm the Go client, which drops what does not fit ten batches while it backs off.

## Version 3's precision

InfluxDB 3 guesses a timestamp's unit from its size when none is given. Here that means nanoseconds, which is what Telegraf sends. Any other is refused, naming the likely unit.
