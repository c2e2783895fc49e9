# A copy that the earlier release had separated did not start for a rehearsal

**Found by** a model testing moves and upgrades.

**How it showed.** The new program refused each folder, as another release ran at its former address. Separating it again under the same label changed nothing.

**Cause.** A node of another release does not say which cluster it is of, so a folder that is not yet converted cannot rule out that it is the original.

**Fix.** The refusal is safe, and stays. The manual now says to separate with the new program, under a new label. No test was added.
