# Where the time goes

## The questions, written before each run

One 32-core machine carries a fifth of the utility at most, since its drivers need as many cores as its servers. Earlier runs on separate machines gave waits, and little of what the machines did meanwhile.

**16 servers and 16 drivers of eight cores,** the smallest cluster that can offer the whole load.

1. With all 40 million meters as scattered lines beside 20,000 queries a second, and then the burst: are the machines busy, waiting or uneven, and how far is each phase from the hardware's limit?

**As near to 1,000 one-core machines as can be had.** Processes on one machine share its cores and pay nothing for a packet, and the model only assumes those prices.

2. Do 40 million new meters get saved from a cold start, are queries on time through churn, and where does the time go there?
