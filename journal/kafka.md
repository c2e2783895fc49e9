# From Kafka

`kcat | meterline write` lost 14% of its readings in a trial, because kcat commits an offset once it has written to the pipe. A consumer must commit only what the cluster has acknowledged.

A consumer of our own would bring a Kafka client, its ways to log in, and its message formats into the program. Telegraf has all of those, and marks a message only once an output has delivered it.
Writes are safe to repeat, so delivery at least once is enough. [The guide](../docs/guide/collectors.md#kafka) therefore gives Telegraf's settings.

[experiments/kafka](../experiments/kafka/main.go) sends 2,000 meters through eight partitions, and kills Telegraf six times with SIGKILL. Before three of the kills, a proxy answers 503 for 3 s.
**franz-go's `kfake` stood in for the broker,** so no real Kafka was tried, and no broker failed. Telegraf was built from commit e5ad6f0ee2, shortly before 1.40.

In three trials every reading was stored in the end: 300,000, 324,000 and 300,000. At the first trial's kills, 6,000 to 36,000 were not yet stored.

The first attempt read nothing: `kfake` hangs up on Telegraf's default version of the protocol, so the settings name one.
