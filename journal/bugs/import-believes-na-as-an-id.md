# `import` believed `NA` as a feeder

**Found by** a model testing the clients.

**How it showed.** R's empty cell became a feeder.

**Cause.** Its words for no id were fewer than those for no reading.

**Fix.** Outside an export, any of the latter needs `--ids-as-written`.

**Test.** `TestAWordForNoReadingIsNotBelievedAsAnID`.
