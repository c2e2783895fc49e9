# New meters stopped a fleet's writes

**Found by** a cold start on 120 servers, and brought to one machine by a model testing fleets, at 4dd2912e.

**How it showed.** 120 nodes, a fifth of them slowed, got 288,000 new meters in 96 scattered batches a second. Three batches in four were given up, though half of the cores were idle as it began.

**Cause.** A new meter needed four trips in turn, and only its sender could go on with it. That was gone after 3.5 s, so late work was thrown away, and its repeats kept the cluster late.

**Fix.** From version 7, [a relay](../relay.md) at each gatherer lists the meters and saves their points itself. That entry has the runs and the costs.

**Tests.** `TestAFleetOfNewMetersIsTakenInBesideSlowHosts`, which fails with `-tickets`, and those of `internal/caller/gather/relay_test.go`.
