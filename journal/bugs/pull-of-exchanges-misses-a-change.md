# A pull of exchanges missed or mixed changes

**Found by** models testing promises and leads at 0.6.0. The last row was only read, and then shown in the simulator.

| how it showed | cause | fix |
|---|---|---|
| An exchange was corrected, and then deleted while the next pull ran. The copy kept the old readings. | It asked for the record of changes, and then read what was left. | It asks again after reading. If any has been removed, it has all deleted and given again. |
| A Go reader stopped its first pull halfway. A later withdrawal never came. | Its cursor had no marks, so the next pull was a first one too. | It gets the new marks, as unread. |
| A copy had one declaration's final reading and another's initial one. | A frame can end within a record, and reads of a box were exempt from the second look. | They are not. |

**Not taken.** Pins. Such a pull has read everything before its first row, so a second question is enough, and cannot be lost in a restart.

**Cost.** One more call for each range of exchanges, if any has changed.

**Tests.** `TestAPullOfExchangesBesideADeleteLeavesNoneThatWasCorrected`, `TestAFirstPullOfExchangesThatIsStoppedHearsOfAWithdrawal` and `TestAPullOfExchangesMixesNoTwoDeclarations`. Each fails without its fix.
