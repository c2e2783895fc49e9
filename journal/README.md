# Journal

One entry for each key decision: the problem, the options with their numbers, the choice, and the wrong guesses. Figures here
belong to the commits they name. Today's are in [performance](../docs/reference/performance.md).

[bugs/](bugs) has a file for each bug: who found it, how it showed, its cause, its fix and its test.

| | entry | question |
|---|---|---|
| **Aims** | [The job and the target](job-and-target.md) | What is measured, and on what data? |
| | [The baseline](baseline.md) | Where did the first complete version stand? |
| | [Figures of earlier releases](earlier-figures.md) | What was measured before the fixes that changed it? |
| | [The final figures](final-figures.md) | Which targets did version 5 meet? |
| | [Figures from before version 6 was finished](figures-before-version-6.md) | What did the manual last say, and what has not been measured since? |
| | [The figures of version 6](figures-of-version-6.md) | Every run, and each target as met, missed or not measured |
| | [The figures of version 7](figures-of-version-7.md) | What did its fixes cost, beside 0.6.0 and the peer? |
| | [Bugs or assumptions](assumptions.md) | Which faults give the same input as a sound case? |
| **Finding keys** | [Key order and the directory](key-order-and-directory.md) | How is a meter found by its number? |
| | [Short series](short-series.md) | What does a feeder's last five minutes cost the client? |
| | [Skipping the directory](skipping-the-directory.md) | When may a meter's own range say where else it has been? |
| | [The tree](tree.md) | Links, summaries and status without a master |
| | [The top of the tree](top-of-the-tree.md) | Plain tree, copied top or skip graph? |
| **Replication** | [Five seats, three copies](replication.md) | How are writes kept through old disks and splits, and what went wrong? |
| | [Accepted losses](accepted-loss.md) | How does what may be lost stay marked, and how narrow can the mark be? |
| | [Three copies](three-copies.md) | When may a node delete a file, and what does a salvage keep? |
| | [Identity and lineage](identity-and-lineage.md) | How is a stranger, or a copy of the cluster, told from an old disk? |
| | [Moves and copies](moves-and-copies.md) | Which one rule lets machines move, and keeps copies out? |
| | [Stamps](stamps.md), [odometers](odometers.md) | How is a copied folder known, or a disk that was rolled back or cloned? |
| | [Planned stops](planned-stops.md), [shutdown](shutdown.md) | How can a stopped node, or a whole cluster, prove that its disk is current? Readiness, leaving, and the simulator's excuses |
| | [The read check](read-check.md) | Without a leader, or ReadIndex? |
| | [The calm wait](calm-wait.md) | Where do a small query's round trips and CPU go? |
| | [One slow disk](slow-disks.md) | How is an outlier found, and kept from setting the p99? |
| | [The shared log](log.md) | Our own, or Pebble? |
| | [Transport](transport.md) | Our own frames, gRPC or drpc? |
| **Storage** | [The block format](block-format.md) | Exact, small and quick to decode |
| | [Bit-packing or entropy coding](bit-packing-or-entropy-coding.md) | Size against decoding speed |
| | [The write batch](write-batch-format.md) | The bytes that go in five logs |
| | [The head](head.md) | Recent points in memory |
| | [Segment layout](segment-layout.md) | By time, by series, or in tiers? |
| | [Five years of history](age.md) | Ranges that grow, or sealed eras? |
| | [Thousands of seats](many-seats.md) | How does a node's loop spend time only on the seats that have work? |
| | [Large machines](large-machines.md) | What must stay in memory, and what must a start read? |
| | [Stored figures](stored-figures.md) | How do long totals and increases leave blocks unread, with the same marks? |
| | [Rollups](rollups.md) | How could figures outlive their readings? A design, not built |
| **Looking after itself** | [Balancer](balancer.md), [placement](placement.md), [repair](repair.md) | What moves, where to, and when? How are years of history copied quickly? |
| | [Zones, drains and health](zones.md), [pausing](pausing.md) | What does a fleet wait for, and how is it held still? |
| | [Rolling upgrades](rolling-upgrades.md) | How do two programs share a cluster, and how is a new field held back? |
| | [Version 5 held back](version-5-held-back.md), [its checks](checks-of-version-5.md), [its cost](cost-of-version-5.md) | Why did it wait, and what did its fixes find and cost? |
| | [The end of version 4](end-of-version-4.md) | How does an old folder reach version 5 if no range serves before that? |
| | [A thousand processes](a-thousand-processes.md), [scaling](scaling.md), [separate machines](separate-machines.md), [where the time goes](where-the-time-goes.md) | What broke as the cluster grew? |
| **Speed** | [The fixed cost of a query](per-message-costs.md), [the cost of a point](per-point-costs.md) | Each bottleneck in turn |
| | [Shared scans](shared-scans.md), [idle waits](idle-waits.md) | What makes a small query cheap, and a lone one quick? |
| | [The trail](ordering-trail.md) | How does a leader order writes cheaply, and starve no slow one? |
| | [Cheap points](cheap-points.md) | Heads off the loop, waves, known meters, lines with no feeder, `import` |
| | [The costs beside the peer](beside-the-peer.md) | Each missed target's floor and profile; increases at dusk; drafting an import |
| | [What a write costs](write-costs.md) | Syncs, messages, parsing and memory on a running cluster |
| | [Scattered writes](scattered-writes.md) | Ending their collapse; bundles and a slower wave, against merged batches and relays |
| | [Gathered writes](gathered-writes.md) | Merging scattered batches down the tree, against passing pieces through partners |
| | [Waves on real networks](waves-on-real-networks.md) | Why gathering collapsed on separate machines; spare tickets, even spans and the beat |
| | [Pacing](pacing.md) | When a wave leaves, and how much room a dead gatherer's work finds |
| | [The cold start](cold-start.md) | Why repeats of first writes saved nothing, and what they now keep |
| | [Presplitting](presplitting.md) | How a cold start cuts and places its ranges while they are empty |
| | [Couriers](couriers.md) | Why gathering collapsed on 350 servers, and what bounds a gatherer's packets |
| | [Level waves](level-waves.md) | Why most offers came twice, new meters at scale, and a gatherer's death |
| | [The relay](relay.md) | Which rules let scattered writes go without tickets, and what does each part gain? |
| | [Slow gatherers](slow-gatherers.md) | What keeps a few full or stalling nodes from failing every scattered batch? |
| | [The relay on 120 servers](relay-on-120-servers.md) | Does a fleet's cold start drain, and where does its time go? |
| | [The largest fleet](the-largest-fleet.md) | What breaks on 485 servers? |
| | [Fences, as built](fences.md) | How do deletes hold back late adds with no need of the first range, and at what cost to it? |
| | [Adds at the leader](adds-at-the-leader.md) | How is each scattered point compared with the store cheaply, and what if it cannot be? |
| | [Points in doubt](points-in-doubt.md) | What must a sender keep, when nobody can tell it what was saved? |
| | [Receipts](receipts.md) | How a sender learns the outcome of a wave that has not answered |
| | [A burst on one feeder](hot-feeder.md) | Finer splits, extra keepers or a cache? |
| | [Ready answers on the keeper](excerpts.md) | How can one answer serve windows that never repeat, while writes keep landing in it? |
| | [One flow control](flow-control.md), [sessions](sessions.md) | Where does the excess wait, and in what order? |
| | [HTTP under load](http-under-load.md) | What does a refusal cost, and can one user shut out the rest? |
| | [The gateway](gateway.md) | Who makes HTTP's answers: a process beside the reader, or the reader? |
| | [One admission](one-admission.md) | Where is a request let in, and what is its priority? |
| | [Cheap refusals](cheap-refusals.md) | How much can be served in a flood over HTTP, if every request is answered? |
| | [Floods of handshakes](handshake-floods.md) | How do writes get through a flood of reads with TLS? |
| | [What a flood must cost](flood-roofline.md) | Why did floods cost leaders, and what would serving 90% take? |
| | [Following](following.md), [through scattered batches](following-scattered-batches.md) | How does a client answer a burst from its own copies, and stay as current as a scan? |
| | [The whole burst](burst.md), [flat copies](flat-copies.md), [cheap fills](cheap-fills.md) | How do copies of 800,000 meters fit a client, and get there within seconds? |
| | [Calls that were owed service](owed-service.md) | Why did a client's gate, a keeper that was behind, or a slow disk fail them? |
| | [An outage on hundreds of small machines](outage-on-a-fleet.md) | What bounds a keeper's cost when clients are many, and each message is dear? |
| | [Overload](overload.md), [the whole utility](whole-utility.md) | What gives way when there is too much to do? |
| | [Slow is not dead](slow-is-not-dead.md), [packets between nodes](peer-packets.md) | How is a busy peer told from a dead one, and how little need peers say? |
| **Checks** | [Fault checks](fault-checks.md), [traces and streams](random-streams.md), [planted bugs](planted-bugs.md), [changed tests](changed-tests.md), [true documents](true-documents.md), [restored checks](restored-checks.md), [results explained by inference](results-explained-by-inference.md), [checking by hand](checking-by-hand.md), [the final check](final-check.md), [checks of version 6](checks-of-version-6.md), [of version 7](checks-of-version-7.md), [steady tests](steady-tests.md), [six limits](limits-rechecked.md) | What the checks found, and whether they can fail |
| | [Every kind against every mechanism](matrix.md) | What catches the next kind of data that a mechanism forgets? |
| | [Version 7](version-7.md) | Why is version 5 no longer served? |
| | [Splitting `route`](splitting-route.md) | Where are its seams, and what shows that nothing changed? |
| | [Splitting `seat`](splitting-seat.md) | Which of its parts can have state and tests of their own? |
| | [Reading version 6](reading-version-6.md) | Can its last mechanisms lose a point or answer wrongly? |
| | [A newcomer's trial](newcomer.md) | What stops a reader who has only the manual? |
| | [Packaging](packaging.md) | How is a release built and checked with no container engine? |
| | [A model of exchanges and backups](model-of-exchanges.md) | How can the simulator run code that waits on goroutines, and what did that find? |
| | [What the code assumes](what-the-code-assumes.md) | Of Raft, the file system and collectors; and how is a newer format refused? |
| | [Deletion in the store](deletion-in-the-store.md) | How does a deletion hold through merges and copies? |
| | [Deletes and retention across a cluster](erasing.md) | What keeps a late call, an old disk or a wrong clock from undoing them, or overdoing them? |
| | [Old data](old-data.md) | Tiles, or keepers that differ? |
| | [Errors that pass](errors-that-pass.md) | When may a file be deleted? |
| **Interfaces** | [Text in and out](text-in-and-out.md), [what import believes](what-import-believes.md), [Arrow and Parquet](arrow-and-parquet.md), [answers that are not whole](partial-and-failed-answers.md), [summaries](summaries.md), [the console](console.md) | How do points get in and out, and how does a cut answer show? |
| | [One query engine](one-query-engine.md) | What may a keeper finish by itself, and what do an analyst's jobs cost? |
| | [Columns in SQL](columns-in-sql.md) | How are a utility's own jobs run in bounded memory, and at what cost beside DuckDB? |
| | [SQL](sql.md) | Whose parser, how much is pushed to the keepers, and how is a near miss kept out? |
| | [Outages in the console](console-outages.md) | How is a dark meter seen at any zoom? |
| | [When import asks](import-asks.md) | What may decide between two readings of a file? |
| | [Parquet as rows](parquet-as-rows.md) | How do two formats get one layout and one set of checks? |
| | [Kafka](kafka.md) | Which consumer commits only what is saved? |
| | [Collectors](collectors.md) | What do real collectors drop, and when is a node cut off? |
| | [Compressing answers](compressing-answers.md) | When does it pay to send fewer bytes? |
| | [Changes](changes.md) | How does a bounded record tell a copy all that it has missed? |
| | [Pulling changes](pulling-changes.md) | How does a table show a deletion, and where does a cursor go? |
| | [Backup](backup.md) | How does a backup know what has changed, and what does it cost the main job? |
| | [Odd replies from S3](odd-replies-from-s3.md) | What may be concluded from one reply? |
| | [What a write means](what-a-write-means.md) | Points with no feeder or time, buckets, and where a cluster setting lives |
| | [What a query means](figures.md) | Totals over time, registers, last readings, and refusing what cannot be honoured |
| | [Switched meters](switched-meters.md) | How can a meter that no one keeper has whole cost little more than any other? |
| | [Figures and windows](figures-and-windows.md) | What must be read on each side, so that a bucket is the same in every window? |
| | [The present, when clocks are wrong](the-present.md) | What does an answer say of readings that are dated after the present? |
| | [The Python package](python.md) | How does the Go client fill Arrow's memory, and survive Ctrl-C and a fork? |
| | [Cheaper totals after a switch](cheaper-switches.md) | Where did an increase's second of CPU go, and why did copies stop answering? |
| | [Turns by time](turns-by-time.md) | Why does a switched meter's backlog owe nothing, and no debt starve a reader? |
| | [One reading, one value](one-reading-one-value.md) | Who settles a reading that is sent under two feeders, or under one and none? |
| | [Batches of moved meters](batches-of-moves.md) | How does a slow write get more time, and a stuck one none? |
| | [Pinned reads](pinned-reads.md) | How does a long answer stay right while readings move, and why does it not starve on a fleet? |
| | [Estimates](estimates.md) | Which figures are guesses, how long does an uneven reading hold, and what do declared ids change? |
| | [No short figure looks whole](short-figures.md) | What does `covered` mean, which values are no readings, and which steps are marked? |
| | [Exchanges by meter](exchanges-by-meter.md) | Where is an exchange stored, so that no refiling parts it from its readings? |
| | [Attributes](attributes.md) | How are meters' dated attributes stored, and how do keepers add up by them? |
| | [Queries by attribute](queries-by-attribute.md) | How do `where` and `by` come to agree with the plain answer? |
| | [Trying to break exchanges and pins](breaking-exchanges-and-pins.md) | What broke on real processes, and what held? |
| | [Stale settings](stale-settings.md) | How does a node tell an outage of the settings from being cut off? |
| | [Declarations](declarations.md) | Where do stated facts live, how does every query learn them, and what is left to guess? |
