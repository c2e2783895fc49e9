# The largest fleet

## The questions, written before the run

[120 servers](relay-on-120-servers.md) give up no batch. Beyond them only a model has run the relay, and it has no splits, moves or first connections. No run of any release has had more than 484.

1. With as near to 1,000 one-core servers as can be had, do their share of the 40 million meters get saved from a cold start?
2. Beside `daily` queries, through the loss of 2% of the servers, a pause of 30 s, a lost zone and the burst: is every answer right, what is late, and where does the time go?

Ten servers first try the scripts, so that no large cluster waits for a mistake in them.
