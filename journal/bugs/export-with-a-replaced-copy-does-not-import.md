# An export with a reading under the empty feeder and a named one was refused

**Found by** a model testing connectors.

**How it showed.** `import` named the two rows as a clash.

**Cause.** A row with no feeder was compared with every feeder's.

**Fix.** An export's leading rows with no feeder count as a feeder's own, and are written before the rest. Saving every empty feeder as it stands was rejected: a hand-written correction has the same shape, and would be hidden. So those rows still correct what the cluster holds, until the later rows put it back; if two named feeders hold that reading, a second import is refused as ambiguous.

**Test.** `TestAnExportWithAReplacedCopyImportsExactly`.
