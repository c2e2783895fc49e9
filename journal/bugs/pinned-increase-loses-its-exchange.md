# A pinned increase lost the exchange of a meter that was deleted meanwhile

**Found by** a model reading how pins treat each kind of data, and then shown in the simulator.

**How it showed.** An increase gave a measured 4 for 4.25, if its meter was deleted after the pins had been taken and before the exchanges were read.

**Cause.** A delete takes the readings first, and an increase reads the exchanges first, so no reading is seen without its exchange. Pins turn that order round: they keep the readings from before both.

**Fix.** An increase pins the keys of the exchanges with its points. Any delete is a stir, so the pins agree.

**Cost.** One more range to pin, in which every delete now stirs. It is let go once the answer has passed it.

**Test.** `TestAPinnedIncreaseKeepsTheExchangeOfAMeterThatIsDeletedMeanwhile` puts the delete at each call, and fails without the fix.
