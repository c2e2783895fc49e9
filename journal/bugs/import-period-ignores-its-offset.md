# A period's start ignored its offset

**Found by** a model testing connectors.

**How it showed.** `08:00-08:15,+05:30` was saved at 08:00Z.

**Cause.** What followed a period went to its end alone.

**Fix.** A zone that is written once holds for both ends. AM or PM on one end alone is refused.

**Test.** `TestAZoneIsKnownHoweverItIsSpelt`.
