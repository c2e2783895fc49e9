# `write` saved a cut last line as a new reading

**Found by** a model testing leads from the connectors.

**How it showed.** A file that was cut inside its last value gave 12 for 12345.678, at the present time, with exit 0.

**Cause.** The stump was a valid line with no timestamp.

**Fix.** A last line with no end is refused if it follows others and has no timestamp, or one with fewer digits than the line before. A lone line passes, as from `printf`.

**Test.** `TestWriteSavesNoStumpAndCountsWhatIsStored`.
