# An exchange belonged to one feeder

**Found by** models testing readers, upkeep, clients and the record of calls.

**How it showed.** A meter's day gave 27 kWh for 24, with `estimated` 0, once its readings were sent again with their feeder. With unique ids, a move at the exchange did the same, and a corrected exchange kept its old reading on the other feeder.
With ids per feeder, an exchange with no feeder also went to a namesake. `--feeder '""'` stored it under a feeder of that name. An export of set-aside points had exchanges as readings, and did not import.

**Cause.** An exchange is stored beside one series, and an increase sought it only there. Readings move, and exchanges do not.

**Fix.** An increase reads the exchanges on its meters' joined feeders too, and gives each to all of those. Declaring or withdrawing one replaces its copies there.
Copies that differ mark the step, since nothing tells the newer. Nothing that is stored changes, so exchanges that had stopped counting count again.

**The first fix** gave an exchange with no feeder to every namesake, unmarked, unless another feeder stored it too. A model testing the fix found a wrong figure on each side of that rule. Such a step is now marked until its feeder is named.
Naming it left a withdrawal that unique ids took for a differing copy, and could withdraw a namesake's exchange. Another model found both.

**That left** the only copy where it was declared, and so [open to loss](exchange-is-parted-from-its-readings.md).

**Not taken.** Moving exchanges with their readings would need a migration, and another at each change of ids.

**Costs.** An increase of some feeders looks its meters up once more. Declaring an exchange now always needs the first range, and the directory unless ids are per feeder.
A total of all that meets an exchange while the directory is down is estimated throughout.

**Tests.** `TestAnExchangeThatMayBeANamesakesMarksItsStep`, `TestAnExchangeHoldsWhereverItsReadingsAreFiled`, `TestCopiesOfAnExchangeThatDifferMarkItsStep` and `TestWithIDsPerFeederAnExchangeWithNoFeederSparesANamesake`.
`TestAnAsideGivesItsExchangesApartFromItsReadings` fails with the export's fix taken out.
