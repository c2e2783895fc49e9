# A rollover or reset among readings with no feeder was billed wrongly

**Found by** a model testing increases.

**How it showed.** The empty feeder was given growth that the named feeder had too. With a reset, the named feeder had 18 kWh of 24, as sure.

**Cause.** The named feeder's step took in the empty feeder's only if its values rose around them. And a reset was sure however long the register had been silent before it.

**Fix.** A step that falls takes in all that lie within its time. A reset across a silence is in doubt, for any cause of the silence.

**Test.** `TestAFallAmongReadingsWithNoFeederIsBilledOnceOrInDoubt`.

**What failed.** A model testing this fix found that it put an inverter's daily yield in doubt every day. Making a counter sure if it had all but stopped, and came back at zero, was undone: a charger whose evening had no feeder then gave 7 of 35 kWh as sure. Such a counter is sure once its reset is declared (`TestADeclaredCounterThatSleepsOverItsResetIsSure`), and `TestACounterThatOnlySeemsToSleepIsNotSurelyShort` has the charger.
