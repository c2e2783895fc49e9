# Many series took nodes past their memory

**Found by** a model testing crashes and hangs.

**How it showed.** At 5 to 10 million series, nodes with `--memory 512MiB` took up to 790 MiB. Beside a dead node, some froze for 14 s.

**Cause.** A head passed its table of series to its successor, where nothing counted it. The freeze came only with the heap at the collector's limit; its cause is not proven.

**Fix.** All inherited tables together get a thirty-second of the budget. Beyond that a head starts empty, and meets its series again, which is slower.

**Test.** `TestAFlushFreesTheNamesOfManySeries`.
