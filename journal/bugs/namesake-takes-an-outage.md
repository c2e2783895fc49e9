# Another feeder's meter with the same id took an outage's use

**Found by** a model testing increases.

**How it showed.** Feeder 1's meter was silent for two days, while the register of feeder 2's passed through the same values. 240 kWh came as 192, and as sure.

**Cause.** The search for stays on other feeders knew a feeder that reports side by side only by readings at the very same times.

**Fix.** Any reading while the meter was reporting on its own feeder counts. A namesake that reports far more seldom may not be seen so, and then the step is in doubt.

**Test.** `TestANamesakeOnAnotherFeederTakesNoOutage`.
