# A span of numbered feeders took in others

**Found by** a model testing the clients.

**How it showed.** With feeders F1 to F30, `F1..F3` gave the total of 23 of them, and a delete erased all 23.

**Cause.** Such ids sort as text. The parser refused `F1..F10`, which misses feeders, and let through the case that takes too many.

**Fix.** The span is cut into those that leave out longer and shorter numbers. A plain list was rejected, as it would silently drop `F1a`. The Go client's `FeederSpan` stays an interval of ids, as its comment says.

**Test.** `TestASpanOfNumberedNamesTakesNoOtherNumbers`.

**Still open.** A model reading the fix saw that it covers only ids that end in their number. `TestASpanWithTextAfterItsNumberTakesNoOtherNumbers` is expected to fail.
