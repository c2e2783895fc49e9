# A declaration that was given up undid a later delete

**Found by** a model testing promises under faults, at 0.6.0.

**How it showed.** `declare exchange` was held up by a proxy, and ended with Ctrl-C. Its meter was deleted, and got new readings. The bytes then arrived, and a day was 26 kWh for 24, with no mark.

**Cause.** A range turns back a write whose sender has missed one of its deletes. But a delete that found no exchange logged nothing in their range.

**Fix.** Every delete first logs one with no times over its meters' exchanges, or over all if it names only feeders. Whatever came before is found by the read that follows.

**Not taken.** Always erasing the meters' spans. That cannot serve a delete by feeder, which does not know its meters and must spare some records, nor one over HTTP, which spares what came after its consent.
Each would also make the next pull of exchanges give all of them again.

**Costs.** One more entry and flush in that range, which at first also has the directory, and turns back the registrations that are in flight there. One client's deletes are now four a second in all, and not four for each range.
A delete that does remove an exchange waits 250 ms for its second entry: on busy cores, the median of nine in a row went from 0.29 s to 0.59 s.
`purge` waits for that range's nodes after any delete.

**Test.** `TestADeclarationThatWasGivenUpUndoesNoLaterDelete`, by meter, by feeder and by both. It fails without the fix.
