# A field that two feeders hold dropped the fields after it

**Found by** a model testing the connectors.

**How it showed.** Of `hz=50,kw=5,volts=230` with no feeder, `hz` was saved and `volts` was dropped, unnamed.

**Cause.** The sink's first error ended the line.

**Fix.** The line goes on, and its refusal names each reason.

**Test.** `TestAPointThatTheSinkRefusesCostsNoOtherField`.
