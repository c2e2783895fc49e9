# `import` mixed two registers under `--value-column`

**Found by** a model testing the clients.

**How it showed.** A column `register` of 1 and 2 was dropped with no note, and both went into one channel.

**Cause.** The flag dropped every other column of numbers unseen.

**Fix.** One that seems to number series must not change within a channel, as if it held text.

**Test.** `TestNamingTheValueColumnMixesNoRegisters`.
