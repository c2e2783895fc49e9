# A meter that came to a feeder left its exchange behind

**Found by** a model testing [the fix before](totals-passes-disagree-about-a-feeder.md).

**How it showed.** A meter's readings and exchange had no feeder, and the readings got one during an increase of some feeders. It gave 27 kWh for 24, with no mark. Beside a backlog, 9 of 12 totals were wrong.

**Cause.** Exchanges on other feeders are sought for the meters that the first pass meets. A total, or a read by meter, then took any meter that it found.

**Fix.** The sum leaves out those that the first pass did not meet, as rows by feeder mostly did already. All their points there were written during the query, so none is owed.

**What it costs.** 8 bytes for each meter. Vast and partial increases got this guard [later](vast-or-partial-increase-takes-a-newcomer.md). One of `all` has [its own](exchange-misses-a-meters-new-feeder.md).

**Test.** `TestAMeterThatComesToTheAskedFeedersBringsItsExchangeOrIsLeftOut`, seen to fail without it.
