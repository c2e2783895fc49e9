# `import` gave each column the next one's name

**Found by** a model that imported one table in many forms.

**How it showed.** Between spaces, the header `time kw volts note` stood over rows with a date and a time of day. If it ended in a space, or had a name of two words, kilowatts were saved as volts.

**Cause.** One name was taken to head both only if the header was a cell short. The space, or the second word, made up the count.

**Fix.** A space at the end counts for nothing. If a name such as `time` stands over the date, and the next is no name for a time of day, it asks for `--columns`.

**Test.** `TestOneNameOverADateAndATimeShiftsNoChannel`.
