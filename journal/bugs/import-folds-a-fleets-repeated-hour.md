# `--repeated-hour first` folded the passes of every meter

**Found by** a model testing the clients.

**How it showed.** One meter of a fleet lacked a reading of the repeated hour, so `import` asked for the flag. With it, the second pass of all the others fell on their first. Equal values vanished with success, and unequal ones brought the advice `--last-wins`.

**Cause.** The flag placed every row of that hour, without following its series.

**Fix.** Every series is followed as it is without the flag, which places only those that never step back. Rows in no order are taken at its word unless a time comes twice. Such rows are now held until the file ends, so the limit on held points applies with the flag too.

**Test.** `TestRepeatedHourIsOnlyForSeriesThatHaveItOnce`.

**Again.** A model testing this fix found that a row which came twice was now taken for the second pass, as it always had been without the flag. A row that is a whole day now has its passes to itself.
A series that has its first row twice, and then goes on to another time of that hour, is refused. At first that went by the time alone, and a third model found that it blocked a meter which had only missed a reading. `TestARowThatComesAgainIsNoSecondPass`.
