# `init` shuts out a waiting node with the earlier program

**Found by** a model testing service, at a8378ce3.

**How it shows.** Of 24 waiting nodes, one has the earlier program. The cluster is founded at the later version, and that node exits. It joins once it is upgraded.

**Cause.** The founder goes by the programs of its own callers (`commonVersion`), and a waiting node calls at most 16 others.

**Open.** No fix was tried. Greetings could pass on the least version that their sender has heard of.

**Test.** `TestKnownBugInitShutsOutAnEarlierProgramAmongMany` is expected to fail.
