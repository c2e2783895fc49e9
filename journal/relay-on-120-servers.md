# The relay on 120 servers

## The questions, written before the run

One machine's 120 processes share eight cores, pay nothing for a packet, and carry a sixteenth of the points. The model only assumes those prices, and has no splits or moves.
120 one-core servers are the least that keep couriers through deaths. Good hosts hide the collapse, so a tenth of them are slowed.

1. With 4.8 million new meters at once, does [the relay](relay.md) give up no batch, and when is the backlog gone? What does the code before it do on the same machines?
2. What is a calm batch's p99?
3. Beside `daily` queries, through deaths, a pause of 30 s, a lost zone and the burst: is every answer right, what is late, and where does the time go?
