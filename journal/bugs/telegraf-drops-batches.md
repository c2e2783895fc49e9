# With the manual's settings, Telegraf dropped batches

**Found by** a model testing clients, with Telegraf 1.39.3.

**How it showed.** One metric with only a NaN made the version 3 output drop the 5,000 readings beside it, with no error. And a full batch of lines over 470 bytes got 413, on which the version 1 output drops it.

**Cause.** The version 3 output sends nothing if a metric cannot be written as a line, and counts the rest as sent. No request reaches a node.
The batch was large because Telegraf waits out its one `timeout` at each silent address. That asks for a short time and many lines, and wide lines ask for the opposite.

**Fix.** Telegraf writes to a gateway on its own machine, which avoids silent nodes. So the batch can be 10,000 lines, and the time a minute. The version 2 output comes first, and version 3 gets a `metricpass` that keeps such metrics from it.

**Cost.** One more process, with a gateway's credentials, or else a load balancer. Existing settings must be changed by hand.

**What remained,** until [larger bodies were taken](telegraf-drops-very-wide-batches.md). A full batch of lines that average over 3,355 bytes exceeded 32 MiB.

**Rejected,** from Telegraf's source.

- `rate_limit`, to bound a batch in bytes. Version 2 counts the lines that it held back as sent. Version 3 drops them if the part that it sent has one refused line.
- Taking larger bodies. They would outlast the 5 s, and be repeated for ever.

**Tests.** `TestTheGuidesBatchOfWideLinesIsSavedBesideAFrozenNode` and `TestTheGuidesOutputsAvoidTelegrafsLosses` read the guide, and both failed with the earlier one. Neither runs Telegraf.

Telegraf itself ran once for each row, with the guide's settings but no TLS. It had a backlog of 70,000 lines, and a NaN and an infinity each second. The leader was frozen after 5 s.

| output | fields, of 16 bytes | lines a second | lines stored |
|---|---|---|---|
| 3 | 1 | 20,000 | all 570,000 |
| 2 | 60 | 3,000 | all 106,000 |
| 1 | 200 | 500 | all 76,000 |

With the earlier settings and 70 fields, version 1 stored 26,228 of 70,600 lines. With 32 and 40 fields it lost none, probably as no batch was full.
