# A delete's bounds passed for readings

**Found by** a model testing [an earlier fix](exchange-is-parted-from-its-readings.md).

**How it showed.** Feeder 8 had an exchange and two stray readings, between those of feeders 7 and 9. Deleting them by their times took the exchange too, and the day gave 27 kWh for 24, with no mark.

**Cause.** The rule took feeder 8 to keep a reading at each bound of the delete, so no other seemed to be next to the exchange.

**Fix.** The delete reads the nearest readings that it really leaves.

**What it costs.** One more read for each 4,096 series with exchanges, and at most one for each exchange whose meter goes on under two feeders.

**Tests.** `TestADeletesBoundsAreNoReadings` and `TestADeleteOfSomeTimesGoesByTheReadingsThatItLeaves`, both seen to fail without it.
