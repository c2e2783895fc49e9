# `import` missed other spellings of what it asks about

**Found by** a model testing the clients, with `--dry-run`.

**How it showed.** A column of `p.m.` was dropped, and a drift of `+00:03` taken for the offset. `UTC–5` with an en dash was missed, `YYMMDDhhmmss` of 2020 read as 2010, and `Grand Total` became a meter.

**Cause.** Each pattern was too narrow or, for the offset, too wide.

**Fix.** It stops at each, and names the cause.

**Test.** `TestOtherSpellingsOfWhatIsAskedAbout`.
