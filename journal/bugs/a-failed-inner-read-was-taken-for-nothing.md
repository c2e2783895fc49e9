# A failed inner read was taken for nothing, again

**Found by** a model testing overloads and faults, in three places. Each took a pause of 4.5 s, or a mere overload.

| the read that failed | what it was taken for | the answer |
|---|---|---|
| A stray's own feeder, in its probe | That the reading was gone | 11 kW as measured, for 1 |
| The feeder that an exchange was declared for | That it had readings, so that the exchange was its own | An increase of 28 as measured, for 24 |
| A new client's declarations, in a pull | That every value is valid | Placeholders in place of the step's readings, and the cursor moved on |

It also read two more from the code, which the new test then showed. With `partial`, the search for strays dropped its gaps, since "the total meets the same". That is false if keepers were only busy.
And without its declarations, a new client's total could have no row at all, and so nothing to mark.

**Cause.** The earlier fix made a read fail if nobody took its gaps. All of these took them, or the flag `Unread`, and then looked at the missing data first.

| option | result |
|---|---|
| Mend each place | Done, but it is what was done the last time. |
| Fail any answer that is not partial for any gap | Not built. A total of sound ranges would fail for a namesake's feeder, or the directory. |
| **Have the run keep the gaps of all its reads, and heed them by default** | Chosen. A partial answer names them, and any other is estimated throughout. |

**Fix.** query/unread.go has that. A search that marks more narrowly must say so with `heedsOwnGaps`, which six places do, and those are all that a reviewer has to read.
Two of the three finds lay in such places, so the default alone would not have caught them: it is the test that guards those. The probes now give times only together with whether they were seen, and a verdict is `Contested` if it needs unseen readings.
A pull fails without the declarations, unless it is the first. So does a total or increase that has no row.

An answer that is estimated throughout for want of the declarations may still lack a row that they would have given it. The manual promises such an answer, and nothing can tell which rows those are.

**Tests.** client/innerreads_test.go has 15 untidy meters, and a range for each feeder and kind of record. It notes the reads of a calm answer, and then fails each by itself: until the answer ends, and once as busy.
It also takes each range down, for a new client and a warm one, and has it lost. That is for ten selections, five sources, partial or not, pulls, and each rule of ids: about 12,600 answers. Each must be an error, partial, marked or the calm one.
Without the fix 52 were not, of all five kinds. It found no sixth. It does not reach the exchanges of versions before 6, or answers from pins.

**Wrong guess.** The first busy keepers asked to be tried again in a millisecond. The client did so by itself, no read failed, and the test passed over the fourth kind.

**Cost.** None when calm. A pull now reads the declarations after it has asked for exchanges, and a first pull not at all.
