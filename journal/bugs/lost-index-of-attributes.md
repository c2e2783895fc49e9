# After a loss of the attributes' index, `--where` missed listed meters

**Found by** a model reviewing the design.

**How it showed.** The listing was as before the loss, so the operator confirmed. Three of 40 values then found no meter, with exit 0. Meanwhile `status` had said nothing of the doubt.

**Cause.** The loss's marks gave way to a doubt, and nothing made the index or the catalog's names again.

**Fix.** `declare confirm` makes both from the rows before it ends a doubt. Its writes are fenced, so an erased meter does not return to the index. `status` warns while there is a doubt.

**Cost.** Confirming takes about as long as a load of all rows, whatever was lost, since the doubt does not say what that was. `status` reads the declarations.

**Test.** `TestConfirmingMakesTheIndexAndNamesOfAttributesAgain`.
