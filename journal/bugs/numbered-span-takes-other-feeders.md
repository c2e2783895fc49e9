# A span of numbered feeders took in others

**Found by** a model testing the clients.

**How it showed.** With feeders F1 to F30, `F1..F3` gave the total of 23 of them, and a delete erased all 23.

**Cause.** Such ids sort as text. The parser refused `F1..F10`, which misses feeders, and let through the case that takes too many.

**Fix.** The span is cut into those that leave out longer and shorter numbers. A plain list was rejected, as it would silently drop `F1a`. The Go client's `FeederSpan` stays an interval of ids, as its comment says.

**Test.** `TestASpanOfNumberedNamesTakesNoOtherNumbers`.

**The rest of its kind.** A model reading the fix saw that it covered only ids that end in their number: `F1-1..F3-1` took `F20-1`, and `F9..G1` missed `F10`.
Such a span has several meanings (is `F2-7` in it?), so every span whose ends have a number where they differ is now refused, unless it is the plain kind above.
`TestASpanWithTextAfterItsNumberTakesNoOtherNumbers` has them. The first test used to require that `F9..G1` leave out `F10`.
The fault run failed on the first form of this rule, which also refused its spans from a number to a name. Those have one meaning, and are served again.
