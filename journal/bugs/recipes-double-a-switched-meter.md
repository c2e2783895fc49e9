# The manual's recipes doubled a switched meter, and an example lost an hour

**Found by** a model that used the manual as a data team would. The other two recipes were found by running all of them against known figures.

**How it showed.** Ten steady meters of 2 kW changed feeder within a quarter of an hour, and "Transformer peaks" gave 40 kW.
The recipe for voltage counted such a period twice, and the subtraction of registers gave the meter two rows, each with part of its use.
The example of a month's increase in Berlin gave 743 kWh for January's 744.

**Cause.** The recipes grouped by feeder and meter, which is cheaper for the keepers, and then treated each group as a meter.
In the example, `tz` moved the buckets, but the date was read in the session's zone, as PostgreSQL reads any `timestamptz`.
The one test of the recipes checked only that they ran, on meters that never move.

**Fix.** They group by meter, and the example sets the session's zone. "The 100 largest consumers" also had no end, so its two forms covered different times; both now take yesterday.

**Tests.** `TestRecipesGiveTheKnownFigures` has a district with a switch and a dark meter, and fails for a recipe that has no expected figures. `TestTheManualsMonthlyIncreaseHasEveryHour`.
