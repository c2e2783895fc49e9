# A restore stopped deletes by meter at times that it did not hold

**Found by** a model testing restores.

**How it showed.** While a restore of January was unfinished, a delete of a meter's June was refused. The same delete by feeder went on. And the refusal exited with 3, which means a partial answer.

**Cause.** The look-up of the meter's feeders failed on any mark of a restore in the directory, whatever its times.

**Fix.** It fails only if those times meet the delete's, and then as unavailable, with exit code 1.

**Test.** `TestADeleteByMeterGoesOnOutsideTheTimesOfARestore`.
