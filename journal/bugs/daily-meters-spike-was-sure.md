# A daily meter's spike was booked as sure use

**Found by** a model testing increases, as a lead: 43.2 kWh of a true 5.75. Its readings were not kept, so these cases come from generated sites.

**How it showed.** Readings of 1, 47, 1, 27 gave a sure day of 46. With a spike and then a zero, a factory's day had its whole register, 27,422 kWh. Of 609 sites that report four times a day or less, 15 were wrong and sure
with a spike and a zero, 10 with an old reading, 6 with a spike just after they were fitted, and 2 with a small spike.

**Cause.** With so few readings the pace is poorly known, most of all near a fall. So it could be far cheaper to believe the spike, and call the next readings false, or a reset.
A lone reset was doubted only if the register came back to its last reading, which was the spike.

**Fix.** Whatever the costs, a reading is in doubt if leaving it out alone would mend the fall. A lone reset is also in doubt if the register comes back to its last reading but one. None of those sites is now wrong and sure.

**Test.** `TestADailyMetersSpikeIsNeverSurelyUse`.

**What remains.** On such sites, counters that are reset every four readings (38 of 609) or weekly (12), and swaps for a lower meter (13), can still be [wrong and sure](register-rule-was-wrong-and-sure.md).
