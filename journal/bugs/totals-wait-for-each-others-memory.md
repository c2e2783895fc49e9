# Totals wait for each other's memory

**Found by** a model testing the read path of 0.6.0.

**How it showed.** With `--memory 512MiB`, two HTTP readers of one increase got 26 answers a second, and twenty got 0.6, on idle cores.

**Cause.** A total took up to 8 MiB by parts, as its replies came, and then 64 MiB more at once. Sixteen totals that each held a part left no room for any one's rest. All waited 2 s, and failed together.

**Fix.** The parts of all totals together leave room for one whole share. A total whose part does not fit takes its whole share instead, and then needs no more. So one can always finish (`safeShare` in `app/httpapi/limits.go`).

**Other options.** Taking the whole share before the first read would let only one total run at 512 MiB, and 28 at 8 GiB, however small. Giving a part back while waiting would count memory as free that is still held.

**Cost.** At 512 MiB, modest totals have 20 MiB among them, and further ones run one at a time. At 8 GiB they have 1.4 GiB.

**What it leaves.** A total that needs more than its whole share, for a very long list of shared meters, still asks while it holds. It waits 2 s at most.

**Tests.** `TestTotalsDoNotWaitForEachOthersMemory` fails without the fix. `TestModestTotalsRunSideBySide` guards against the first option.
