# Attributes

## The problem

A utility adds up by transformer, phase and tariff. The store knew only feeders, and a tag renames the channel, so one transformer's day needed a second database.

## Decisions

None of the losers was built, so these are arguments.

**Text lies in the key, and rows are only added.** A point's value is a number. Text in several points could be torn by a frame, and a dictionary would add a second read and outlast a purge.
A row's point has its load's number as its time, so a correction wins whatever the order of arrival. `valid_from` as the time would have scattered points over years of files.
The price is that a replaced value stays on disk until its meter is deleted.

**A row's feeder narrows it, and is no attribute.** So a later row with no feeder holds everywhere, and cannot leave an earlier feeder in force.

**The index only narrows.** It leads to the feeders worth reading, and the rows decide. So it needs no removal when a value changes. A value that one part of a load gives to over 8,192 meters gets one marker.
That leaves phase and tariff out of it.

**A delete takes the rows before their index.** It first took the index, since only the rows lead to it. A delete that stopped in between, or that spared a row loaded meanwhile, then left a row that `where` missed.
So it now notes the rows' places in the index, erases the rows, and then erases each noted place that no row needs, unless a load writes there meanwhile. A repeat goes by the notes.
`TestTheIndexHasEveryRowWhereverADeleteIsInterrupted` loads, or gives up, before each of its steps.
A load first mended the index after its rows, which a load that died never did. [Its rows are now conditional](bugs/attributes-lacked-fences.md).

**A label goes in front of the channel.** Totals already keep channels apart, in frames, in the client and by feeder. A new kind of group would have touched each of those.

**A change within the window takes another total.** Cutting one meter's shares inside the keeper would have meant dated buckets in every integrator. The totals of stretches add up exactly.
Each costs a query, so a window with thousands of different dates is slow.

**A restore and a change of attributes exclude each other.** A restore's marks hold readings, so it first undid a load, and brought back a deleted meter that had none. Marks on these keys would have shown as a loss.
So a load or delete asks, after its work, whether a restore is unfinished, and fails if so. That asks every range.

## What it takes

`experiments/attributes/run.sh` loads 40 million rows of three attributes, in scattered order of ids, into five nodes on one machine of 32 cores. Then 20,000 of those meters get a week of readings, and every answer's sum is checked.
The figures are the median and range of three runs, and a query's is the median of 11.

| | time | |
|---|---|---|
| The load, with its check | 94 s (81 to 104) | 101 s of the command's CPU and 376 of the nodes'. The largest node took 2.1 GB, and a copy is 2.9 GB. |
| One transformer's day, in quarters of an hour | 20 ms (15 to 28) | 12 scans, 76 kB |
| The week's plain hourly total | 129 ms (124 to 136) | 0.4 to 1.0 MB |
| The same by phase | 743 ms (695 to 824) | 4.8 MB |
| The same by 200 transformers | 651 ms (556 to 691) | 4.4 MB |

The index was first a series for each meter. Four million rows then took about 100 bytes each in a copy, and with the id's digits as a point's time 40 million take 73. Most of that is the row's text, with its names.

Nothing here was profiled, and it is far from the hardware's limit: 2.9 GB is a few seconds of one disk. One part is saved at a time, so the load uses five cores of 32.
Three groups cost as much as 200, so a total's extra time is not in the adding up. It is probably the look-up of 20,000 rows that are scattered among 40 million, which is made anew for each query.

## What stands in the way

- The client holds a label for every meter of a total, so one is refused past 4 million. The whole fleet by tariff takes ten queries or more.
- Keepers reduce little if a frame's meters have nearly as many labels as there are meters.

## Ignored tags

The list is a declaration, so backups and losses treat it as they do the others. A writer's token cannot read those, so `meterline write` asks a node.
An ignored tag is a hole in the parser's shape of a line, so hosts with different tags share one shape. In `BenchmarkDescriptiveTags`, on one busy core, parsing takes 660 ns a point with eight such tags kept, and 364 with them ignored.
That includes a look-up of each point, to refuse a second value. The gain of the shorter channels in the store was not measured.

`TestIgnoredTagsFollowTheirDeclarationsThroughFaults` holds the list and its refusals to a model in the simulator.

TSBS was not run, since its module could not be fetched. So neither its loader nor its 28 kinds of query have been tried against `SHOW DATABASES` and the ignored tags. `DROP DATABASE` is refused.
