# `init` shuts out a waiting node with the earlier program

**Found by** a model testing service, at a8378ce3.

**How it showed.** Of 24 waiting nodes, one has the earlier program. The cluster is founded at the later version, and that node exits. It joins once it is upgraded.

**Cause.** The founder goes by the programs of its own callers (`commonVersion`), and a waiting node calls at most 16 others.

**Fix.** A waiting node's greetings name the caller that speaks least, in fields that every release reads. Those who hear of it greet it, and so have it among their own callers.
Passing on the least version itself was rejected: nodes would keep that rumour alive after the earlier program had gone.

**Cost.** Until the founding, that node gets as many greetings as a seed. One that starts within a moment of `init` can still be missed, like one that starts after it.

**Test.** `TestInitShutsOutNoEarlierProgramAmongMany` failed before the fix.
