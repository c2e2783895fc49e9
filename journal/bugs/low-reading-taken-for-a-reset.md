# One low reading of a small register was a reset and a burst, and sure

**Found by** a model testing increases.

**How it showed.** A register at 38.6 kWh, on a load that comes in bursts, had one false low reading. It was given 38.6 kWh that nobody had used.

**Cause.** The leap back was no more than plain use there, so a reset cost far less. That it ended just where the register had been counted for nothing.

**Fix.** A reset with no other within four days is in doubt if the register is back at its old reading within four readings.

**Test.** `TestALowReadingOfASmallRegisterIsNotSurelyAReset`. Before, 185 of its rows were wrong and sure.
