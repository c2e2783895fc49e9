# A false reading was booked as energy

**Found by** a model testing the Go client and queries.

**How it showed.** One zero in a register of 91,000 made a day of 24 kWh into 9,013. 5011, 0, 3000, 5014 made it 3,024. Hours of zeros could book the whole register.

**Cause.** Each step was judged alone, from nine readings. The leap back from a false reading set the pace that made its fall look like a rollover, and nothing beyond five readings could be seen.

**Fix.** False readings are dropped first, with up to four days in sight, and one function judges what remains. A step with two meanings takes its meter out of `count`.
A frame that cuts a register now sends its blocks, so long increases move more bytes, and the margins are decoded where their extremes show a fall.
The first version let a false reading that happened to land on the old course undo a real replacement, in 164 of 1,500 generated histories. A running register is now believed unless the old one
comes back and stays. One history of 8,000 still came out wrong, by 0.2 kWh in the first hour that differed: a new meter, a move and a false reading at once. [Its cause](false-readings-at-moves-make-two-meters.md) lay elsewhere.

**Test.** `TestIncreaseIsWhatWasUsedWhateverBefallsTheMeter`, `TestRegisterThatMisreads`, `TestLongRegisterIsJudgedAsAShortOne`.
