# `import` misdated 00:00 among readings many hours apart

**Found by** a model testing imports with generated files.

**How it showed.** With a reading every 6 or 12 hours, a 00:00 that ended its day was saved a day early. Daily files whose time went from 00:00 to 23:00 with the clocks were asked about for nothing.

**Cause.** The question looked only at the two rows beside a midnight.

**Fix.** It also counts each series' steps by both meanings. It asks if only the day's end puts the rows in order, and does not if only its start does.
A file whose every time is 00:00 is the same by both, and is read as the manual says. Of the finder's 4,000 files, misreads fell from 9 to 2, both of that kind, and needless questions from 33 to 4.

**Test.** `TestTheOrderOfRowsShowsWhatMidnightMeans`.
