# `import` took a negative value for an offset

**Found by** a model testing the clients.

**How it showed.** `2026-01-30 00:00 -1,25` was saved as 25 at 01:00.

**Cause.** Commas and spaces split it equally well, and the comma goes first.

**Fix.** It asks for `--separator`, unless the header has a comma.

**Test.** `TestANegativeValueIsNotTakenForAnOffset`.
