# `import` took a serial number, or any date, for the time

**Found by.** A model testing clients.

**How it showed.** Under `device,read_at,kw`, the row `SUN20240107,1767225600,1` was saved in 2024, with its Unix time as a channel. A column of dates named `installed` did the same.

**Cause.** [Reading weekdays](import-refuses-plain-dates.md) made the serial a date. And Unix times under an unknown name were considered only if no column had dates.

**Fix.** A weekday must stand apart, before a date that has separators. Such Unix times must now agree with the chosen column, or `import` asks for `--time-column`.
A register of Wh has the same numbers, so it does not ask if their column is named as one, or if only the chosen column is plainly named as the time.

**Again.** A model that read this fix found that `registered_at` and `value_at` passed for registers, so `installed` was still taken. A name that ends in "at" now always counts as a time's, and a participle names no register.
One that names both, as `energy_time` does, counts unless the chosen column is plainly named as the time. Those cases failed before.

**Cost.** A file with vague names for both its dates and a register of ten digits needs the flag.

**Test.** `TestOtherDatesAreNotPreferredToUnixTimes`.
