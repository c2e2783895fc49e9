# `import` read `timestamp_cet` as UTC

**Found by** a model testing connectors.

**How it showed.** Its note said that the times had no zone.

**Cause.** It knew few spellings.

**Fix.** A name's words are matched in any case, with offsets and cities; so are cells and titles. It is still a list, and other zones get only the note.

**Test.** `TestAZoneIsKnownHoweverItIsSpelt`.
