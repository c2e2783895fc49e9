# `import` ignored `--midnight end`

**Found by** a model testing connectors.

**How it showed.** With AM and PM in their own column, each day's last reading was a day early.

**Cause.** The flag looked at one cell.

**Fix.** The flag and the question go by the whole time as written, for each series. Other flags that would do nothing are refused.

**Test.** `TestAFlagIsHonouredOrRefused`.
