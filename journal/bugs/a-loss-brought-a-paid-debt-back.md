# An accepted loss brought a paid debt back

**Found by** a model checking the known issue that a loss makes a debt of version 4 forget its age. That had only been inferred. It turned out to need no upgrade.

**How it showed.** With unique ids, a correction under feeder 20 left a debt. Two seats stopped, and the other three paid it. A later correction under feeder 30 was acknowledged. Those three were lost, and the loss was accepted.
Feeder 30, on other machines and with no mark, then had the earlier value again.

**Cause.** The two seats' log still had the debt, and neither its payment nor the yield that followed. The new leader paid it.

**Fix.** A debt from before an accepted loss sets no other feeder's value. That covers those of version 4 too. If it truly was unpaid, the reading has two values, which a query by meter names.

**Wrong guess.** The story first kept only the two witnesses, and passed: the payer found no value of its own to pass on. It takes a keeper that was behind.

**Cost.** One comparison for each payment.

**Test.** `TestADebtThatALossBringsBackUndoesNoLaterWrite` failed on all eight seeds without the fix, and has a planted bug. The case of version 4 was not run.
