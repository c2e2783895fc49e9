# A failed change of retention took effect after the admin had read the old one

**Found by** a model reading the code.

**How it showed.** A change stood still between its claim and its value. The admin read `off`, and old readings were acknowledged. The value landed, and they were removed. Repeating the old period was already safe.

**Cause.** A read could not tell that a change was open, nor end it.

**Fix.** A read that finds an open claim waits a second, adds a greater claim, and reads again. [The range refuses](given-up-restore-sets-settings.md) the value from then on.
Writing the old value again was rejected: it could undo a change that had just been acknowledged. The nodes' own reads leave changes alone, or they could starve a slow one.

**What remains.** A request that a proxy still holds has made no claim, so a read cannot know of it. To void its consent, every read would have to void all, and no question could be answered beside a monitor.
The argument was checked again. What the cluster sees is a question, a read and a `yes`, in that order, and so it is when the admin looks at the period before agreeing. No rule can refuse the one and take the other.
Setting any period voids it, and so does a write of a point that it would remove at once.

**Test.** `TestASettingThatWasReadOrRepeatedIsSafeFromAStalledChange`. What remains is a limit in the manual, whose remedy `TestSettingAPeriodCancelsAChangeThatAProxyHolds` holds.
