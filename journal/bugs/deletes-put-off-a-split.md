# One delete after another kept a range from splitting

**Found by** a model testing the fix that lets a split wait for a delete, which caused it.

**How it showed.** While meters were deleted one by one, a range 16 times over its size did not split. It did as soon as they stopped.

**Cause.** The wait began anew after every gap between two deletes, and the balancer seldom asked in one.

**Fix.** A gap ends the wait only if the change is asked for in it, or the wait has long been over.

**Test.** `TestOneDeleteAfterAnotherPutsOffNoSplitForGood`.
