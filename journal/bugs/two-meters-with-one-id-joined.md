# A total gained the difference between two meters with one id

**Found by** a model testing the Go client and queries.

**How it showed.** Two feeders of 24 kWh totalled 4,044 when one meter missed three readings.

**Cause.** Any silence of a feeder was taken for a move.

**Fix.** Feeders are first sorted into meters, by whether their readings make one rising series. Each meter then has one register.

**Test.** `TestIncreaseOfMetersThatShareAnIDIsWhatBothUsed`.
