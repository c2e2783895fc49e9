# `import` refused plain dates, and blamed the numbers

**Found by.** A model trying the product as a new user.

**How it showed.** Dates with a weekday or `p.m.` were refused. Those, `13.00` and `13:00 Uhr` gave "no column holds numbers".

**Cause.** The scanner knew neither spelling. A space then seemed the best separator, since it cut off a date that could be read, though it left no number.

**Fix.** Both are read, and a weekday that contradicts its date is an error. A separator that leaves no number displaces none that does, so the error names the time.

**Tests.** `TestWeekdaysAndDottedHalfDays`, `TestATimeThatCannotBeReadIsNamed`.
