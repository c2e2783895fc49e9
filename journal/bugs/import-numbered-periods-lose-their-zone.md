# Numbered periods lost their zone

**Found by** a model testing connectors.

**How it showed.** `date (CET),period,kwh` was saved as UTC, with no note.

**Cause.** A date and a number were not taken for a local time.

**Fix.** The date alone is judged.

**Test.** `TestAZoneIsKnownHoweverItIsSpelt`.
