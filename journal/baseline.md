# The baseline

The first complete version is tagged `baseline`: commit `c53c5594ad4a`. Later versions are measured against it.

Six runs on a 32-core AMD EPYC virtual machine that ran nothing else, with five nodes and the driver sharing it:

```sh
meterlab bench --saturate --duration 2s --warmup 500ms --workers 64 --meters 30000 --long-meters 20 --settle 3s
```

| query | points | server CPU, ms a query | queries a second |
|---|---|---|---|
| meter, one hour | 358 | 0.59 to 0.72 | 18,300 to 23,800 |
| meter, one day | 8,610 | 0.66 to 0.86 | 16,600 to 21,500 |
| meter, 90 days | 774,000 | 1.45 to 1.76 | 5,300 to 6,400 |
| feeder, last 5 minutes | 51,000 | 1.36 to 1.59 | 3,800 to 4,600 |
| feeder, a past hour | 390,000 | 1.01 to 1.28 | 5,600 to 7,500 |

Live writes took 0.44 to 0.51 million points a CPU-second. A copy took 1.11 to 1.21 bytes a point by the store's own count,
which at that version included the unflushed head. No answer was wrong.

On a busy shared machine, twelve nodes took 200,000 live meters and 90 days for 200 of them, in 102 to 137 ranges, under 200
`daily` queries a second, at 1.13 to 1.17 bytes a point a copy. The headline queries' medians were 2.2 to 5.6 ms. After two
nodes were killed, and after all were, every one of about 240 million acknowledged points was read back. Those were single runs, a few
commits before the tag.
