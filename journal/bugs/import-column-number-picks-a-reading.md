# `import`'s own advice picked another column

**Found by** a model testing connectors.

**How it showed.** With periods headed 1 to 48, `--channel-column 3` made channels of period 3's readings.

**Cause.** A name won over a number, and messages advised the number.

**Fix.** A flag that could mean two columns is refused. Messages advise text that means only one, and `@3` is always the third.

**Test.** `TestAFlagIsHonouredOrRefused`.
