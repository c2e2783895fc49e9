# Attributes

## The problem

A utility adds up by transformer, phase and tariff. The store knew only feeders, and a tag renames the channel, so one transformer's day needed a second database.

## Decisions

None of the losers was built, so these are arguments.

**Text lies in the key, and rows are only added.** A point's value is a number. Text in several points could be torn by a frame, and a dictionary would add a second read and outlast a purge.
A row's point has its load's number as its time, so a correction wins whatever the order of arrival. `valid_from` as the time would have scattered points over years of files.
The price is that a replaced value stays on disk until its meter is deleted.

**A row's feeder narrows it, and is no attribute.** So a later row with no feeder holds everywhere, and cannot leave an earlier feeder in force.

**The index only narrows.** It leads to the feeders worth reading, and the rows decide. So it needs no removal when a value changes. A value that one part of a load gives to over 8,192 meters gets one marker.
That leaves phase and tariff out of it.

**A label goes in front of the channel.** Totals already keep channels apart, in frames, in the client and by feeder. A new kind of group would have touched each of those.

**A change within the window takes another total.** Cutting one meter's shares inside the keeper would have meant dated buckets in every integrator. The totals of stretches add up exactly.
Each costs a query, so a window with thousands of different dates is slow.
